// How the simulator cuts its learned weights into slices.
#pragma once

#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// By source, so that a row is in one slice, and every target has about as many synapses in each.
inline unsigned slice_of(SourceId source) { return source % slice_count; }
inline bool is_in(Slices slices, SourceId source) { return (slices >> slice_of(source) & 1) != 0; }

}  // namespace spikemux::sim
