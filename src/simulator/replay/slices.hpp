// How the simulator cuts its learned weights into slices.
#pragma once

#include <algorithm>

#include "spikemux/placement.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

inline SourceId slice_run_at(SourceId source) { return source < 64 * slice_count ? 1 : 64; }
/// By source, so that a row is in one slice, and every target has about as many synapses in each.
/// Sources go in runs, whose rows lie together. The first go one by one, so that a small model has all
/// slices.
inline unsigned slice_of(SourceId source) { return source / slice_run_at(source) % slice_count; }
inline bool is_in(Slices slices, SourceId source) { return (slices >> slice_of(source) & 1) != 0; }

/// Calls visit(range) for each stretch of those `sources` that are in `slices`.
template <class Visit>
void for_each_stretch(Slices slices, SourceRange sources, const Visit& visit) {
  const auto skip = [&](std::uint64_t source, bool are_in) {
    while (source < sources.end && is_in(slices, static_cast<SourceId>(source)) == are_in)
      source = (source | (slice_run_at(static_cast<SourceId>(source)) - 1)) + 1;
    return static_cast<SourceId>(std::min<std::uint64_t>(source, sources.end));
  };
  for (SourceId first = skip(sources.first, false); first < sources.end;) {
    const SourceId end = skip(first, true);
    visit(SourceRange{first, end});
    first = skip(end, false);
  }
}

}  // namespace spikemux::sim
