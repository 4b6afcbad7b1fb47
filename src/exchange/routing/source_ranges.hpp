// Sets of sources as ranges that ascend, are not empty and do not touch.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "spikemux/placement.hpp"

namespace spikemux::routing {

using SourceRanges = std::vector<SourceRange>;

/// Adds a range that begins no earlier than any before.
inline void append(SourceRanges& ranges, SourceRange range) {
  if (range.first >= range.end) return;
  if (ranges.empty() || ranges.back().end < range.first) ranges.push_back(range);
  ranges.back().end = std::max(ranges.back().end, range.end);
}

/// Of any ranges.
inline SourceRanges union_of(std::vector<SourceRange> any) {
  std::ranges::sort(any, {}, &SourceRange::first);
  SourceRanges ranges;
  for (const SourceRange range : any) append(ranges, range);
  return ranges;
}

inline bool includes(std::span<const SourceRange> ranges, SourceRange range) {
  if (range.first >= range.end) return range.first == range.end;
  const auto found = std::ranges::lower_bound(ranges, range.end, {}, &SourceRange::end);
  return found != ranges.end() && found->first <= range.first;
}

}  // namespace spikemux::routing
