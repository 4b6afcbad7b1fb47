#include "exchange/routing/filter.hpp"

#include <fmt/format.h>

namespace spikemux::routing {
namespace {

/// Calls `visit(first, end)` with the indices of the rank's sources in each range that has any.
template <class Visit>
void for_each_run(std::span<const SourceRange> ranges, const Placement& placement, Rank rank, Visit visit) {
  const std::uint32_t count = placement.count_on(rank);
  auto range = ranges.begin();
  for (std::uint32_t end = 0; end < count; ++range) {
    range =
        std::ranges::upper_bound(range, ranges.end(), placement.source_at(rank, end), {}, &SourceRange::end);
    if (range == ranges.end()) return;
    const std::uint32_t first = placement.count_below(rank, range->first);
    end = placement.count_below(rank, range->end);
    if (first < end) visit(first, end);
  }
}

}  // namespace

SourceRanges Wish::outline(std::uint64_t sources) const {
  if (!bits.empty() && bits.size() * 64 < sources)
    throw UsageError(fmt::format("a subscription needs a bit for each of {} sources", sources));
  SourceRanges outline;
  for (std::uint64_t first = 0; first < sources && !bits.empty(); first += 64) {
    if (bits[first / 64] != 0)
      append(outline, {static_cast<SourceId>(first), static_cast<SourceId>(std::min(first + 64, sources))});
  }
  outline.insert(outline.end(), ranges.begin(), ranges.end());
  return union_of(std::move(outline));
}

std::vector<SourceSet> Wish::by_origin(group::Arc origins, const Placement& placement,
                                       const group::Layout& layout) const {
  const SourceRanges with_bits = Wish{bits}.outline(placement.sources());
  std::vector<SourceSet> sets(origins.count);
  for (std::uint32_t i = 0; i < origins.count; ++i) {
    const Rank rank = layout.rank_at(layout.at(origins, i));
    const std::uint32_t sources = placement.count_on(rank);
    SourceSet::Words bitmap;
    const auto make_bitmap = [&] {
      if (bitmap.empty()) bitmap = SourceSet::empty_bitmap(sources);
    };
    for_each_run(ranges, placement, rank, [&](std::uint32_t first, std::uint32_t end) {
      make_bitmap();
      SourceSet::add_run(first, end, bitmap);
    });
    for_each_run(with_bits, placement, rank, [&](std::uint32_t first, std::uint32_t end) {
      make_bitmap();
      for (std::uint32_t index = first; index < end; ++index) {
        const SourceId source = placement.source_at(rank, index);
        bitmap[index / SourceSet::word_bits] |= (bits[source / 64] >> source % 64 & 1)
                                                << index % SourceSet::word_bits;
      }
    });
    sets[i] = {std::move(bitmap), sources};
  }
  return sets;
}

Filter::Filter(std::vector<SourceSet> sets) : passes_all_(false) {
  for (std::uint32_t i = 0; i < sets.size(); ++i) {
    if (!sets[i].is_none()) passed_.push_back({i, std::move(sets[i])});
  }
  passed_.shrink_to_fit();
}

std::size_t Filter::bytes() const {
  std::size_t total = 0;
  for (const Passed& each : passed_) total += sizeof each.origin + each.set.bytes();
  return total;
}

}  // namespace spikemux::routing
