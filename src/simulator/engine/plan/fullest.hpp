// Where a model's synapses are expected to crowd: on which process, and on which neuron.
#pragma once

#include "simulator/model/model.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::sim {

/// The process whose synapses take the most memory.
struct Fullest {
  Rank rank;
  std::vector<double> synapses;  ///< By projection.
};

/// Few targets spread unevenly, and so do blocks.
Fullest find_fullest(const Model& model, const Placement& placement, double parts);

/// The learned doubles that uneven shares may give a process beyond its proportion. Neurons are dealt out
/// whole, in blocks of `block_size`, so it can get two more blocks of any projection's targets.
double lumped_weights(const Model& model, std::uint32_t block_size);

/// The most learning synapses that one neuron is expected to have.
double largest_learning_indegree(const Model& model);

}  // namespace spikemux::sim
