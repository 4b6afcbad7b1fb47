#include "checkpoint/files/chain.hpp"

#include <algorithm>
#include <bit>

namespace spikemux::checkpoint {

static_assert(sizeof(Link) == 24, "stored without padding");

bool Chain::contains(const CheckpointId& id, StateKind kind) const {
  return std::ranges::any_of(links, [&](const Link& link) { return link.id == id && link.kind() == kind; });
}

Slices Chain::needed_from(std::size_t nth) const {
  Slices later = 0;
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

int Chain::next_slice() const {
  const Slices last = links.back().slices;
  return std::countr_zero(std::rotl(last, 1) & ~last) % slice_count;
}

void Chain::extend(const CheckpointId& id, int count) {
  links.push_back({id, slices_from(next_slice(), count)});
  while (needed_from(0) == 0) links.erase(links.begin());
}

void Chain::check(std::optional<Step> anchor) const {
  const auto step_of = [](const Link& link) { return link.id.step; };
  const bool is_sound =
      empty() || (links.back().id.step == anchor && (needed_from(0) & ~links[0].slices) == 0 &&
                  std::ranges::adjacent_find(links, std::greater_equal(), step_of) == links.end());
  if (!is_sound) throw FormatError("its list of earlier checkpoints is wrong");
}

Bytes Chain::to_bytes() const {
  Bytes bytes;
  ByteWriter(bytes).array(links);
  return bytes;
}

Chain Chain::from_bytes(ByteView bytes) { return {ByteReader(bytes).array<Link>()}; }

}  // namespace spikemux::checkpoint
