#include "checkpoint/chain.hpp"

#include <algorithm>
#include <bit>

namespace spikemux::checkpoint {

static_assert(sizeof(Link) == 24, "stored without padding");

bool Chain::contains(const CheckpointId& id) const { return std::ranges::count(links, id, &Link::id) > 0; }

Slices Chain::needed_from(std::size_t nth) const {
  Slices later = own;
  for (std::size_t i = nth + 1; i < links.size(); ++i) later |= links[i].slices;
  return ~later;
}

Past Chain::stage(std::size_t nth, Step step) const {
  return {.step = nth + 1 < links.size() ? links[nth + 1].id.step : step,
          .base_step = links[nth].id.step,
          .next_spikes = {},
          .stored = links[nth].slices,
          .needed = needed_from(nth)};
}

Past Chain::own_stage(Step step, ItemReader& items) const {
  return {step, step, &items, []() -> const SpikeTrains* { return nullptr; }, own};
}

std::vector<Link> Chain::links_after(const CheckpointId& id) const {
  std::vector<Link> all = links;
  if (own != 0) all.push_back({id, own});
  return all;
}

Chain Chain::following(std::vector<Link> links, int width) {
  const Slices last = links.back().slices;
  const int first = std::countr_zero(std::rotl(last, 1) & ~last);
  Chain chain{std::rotl((Slices{1} << width) - 1, first), std::move(links)};
  while (chain.needed_from(0) == 0) chain.links.erase(chain.links.begin());
  return chain;
}

void Chain::check(std::optional<Step> anchor) const {
  const auto step_of = [](const Link& link) { return link.id.step; };
  const bool is_sound =
      empty() ? own == 0
              : links.back().id.step == anchor && (needed_from(0) & ~links[0].slices) == 0 &&
                    std::ranges::adjacent_find(links, std::greater_equal(), step_of) == links.end();
  if (!is_sound) throw FormatError("its list of earlier checkpoints is wrong");
}

Bytes Chain::to_bytes() const {
  Bytes bytes;
  ByteWriter(bytes).put(own);
  ByteWriter(bytes).array(links);
  return bytes;
}

Chain Chain::from_bytes(ByteView bytes) {
  ByteReader input(bytes);
  return {input.get<Slices>(), input.array<Link>()};
}

}  // namespace spikemux::checkpoint
