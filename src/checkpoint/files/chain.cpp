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
  drop_needless_fresh();
}

void Chain::add_fresh(const Link& link) {
  fresh.push_back(link);
  drop_needless_fresh();
}

void Chain::drop_needless_fresh() {
  const std::vector<Stop> all = stops();
  const Chain merged = chain_of(all);
  fresh.clear();
  for (std::size_t nth = 0; nth < all.size(); ++nth) {
    if (all[nth].is_fresh && (all[nth].link.slices & merged.needed_from(nth)) != 0)
      fresh.push_back(all[nth].link);
  }
}

std::vector<Stop> Chain::stops() const {
  std::vector<Stop> all;
  Slices later = 0;
  // From the newest back. Of one step, the fresh link is the later.
  for (std::size_t sent = links.size(), unsent = fresh.size(); sent > 0 && later != all_slices;) {
    if (unsent > 0 && fresh[unsent - 1].id.step >= links[sent - 1].id.step) {
      --unsent;
      all.push_back({fresh[unsent], true, unsent});
    } else {
      --sent;
      all.push_back({links[sent], false, sent});
    }
    later |= all.back().link.slices;
  }
  std::ranges::reverse(all);
  return all;
}

Chain chain_of(std::span<const Stop> stops) {
  Chain chain;
  for (const Stop& stop : stops) chain.links.push_back(stop.link);
  return chain;
}

void Chain::check(std::optional<Step> anchor) const {
  const auto step_of = [](const Link& link) { return link.id.step; };
  const bool is_sound =
      empty() || (links.back().id.step == anchor && (needed_from(0) & ~links[0].slices) == 0 &&
                  std::ranges::adjacent_find(links, std::greater_equal(), step_of) == links.end());
  const bool is_fresh_sound = std::ranges::adjacent_find(fresh, std::greater_equal(), step_of) == fresh.end();
  if (!is_sound || !is_fresh_sound) throw FormatError("its list of earlier checkpoints is wrong");
}

Bytes Chain::to_bytes() const {
  Bytes bytes;
  ByteWriter(bytes).array(links);
  return bytes;
}

Chain Chain::from_bytes(ByteView bytes) { return {ByteReader(bytes).array<Link>()}; }

}  // namespace spikemux::checkpoint
