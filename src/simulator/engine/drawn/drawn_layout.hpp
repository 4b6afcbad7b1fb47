// What the projections that are `by_source` mean for a process's layout and memory.
//
// If the neurons come in blocks, their synapses are drawn at each spike. Otherwise they are stored like any
// others, since a tile's targets then lie on many threads. The results are the same.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

inline bool has_drawn_synapses(const Model& model) {
  return std::ranges::any_of(model.projections, &Projection::by_source);
}

/// Blocks of whole tiles for so many threads in all. Empty unless most of the synapses can be drawn.
std::optional<std::uint32_t> block_size_for_drawing(const Model& model, std::uint64_t threads);

/// Whether they are few enough to be stored, and would be far slower to draw.
bool is_better_stored(const Model& model);

/// What the drawn deliveries to one neuron would usually take in queues. A ring may take as much instead.
double drawn_queue_bytes(const Model& model);

/// What is kept for so many of the projection's targets.
double drawn_bytes(const Projection& projection, double targets);

}  // namespace spikemux::sim
