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

/// How many learned values each process is expected to have.
std::vector<double> learned_doubles_by_rank(const Model& model, const Placement& placement);

/// The most learning synapses that one neuron is expected to have.
double largest_learning_indegree(const Model& model);

}  // namespace spikemux::sim
