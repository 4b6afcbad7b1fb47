// The reference's recorders.
#pragma once

#include "simulator/reference/adjacency.hpp"
#include "simulator/reference/neurons.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::sim::reference {

class Recorders {
 public:
  /// Keeps references to the model, the neurons and the adjacency's weights.
  Recorders(const Model& model, const InputGrid& grid, const Neurons& neurons, Adjacency& adjacency);

  /// After the step's spikes were delivered. Sorted, and valid until the next call.
  std::span<const Sample> sample(Step step);

 private:
  const Model& model_;
  const Neurons& neurons_;
  /// For each recorder and each of its neurons, the learning weights that it samples.
  std::vector<std::vector<std::vector<const double*>>> weights_;
  std::vector<Sample> samples_;
};

}  // namespace spikemux::sim::reference
