// A delivery carries a float32. A weight that is a double goes as up to three deliveries, each with a part of
// its digits, which the input grid's planes put together again.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/engine/synapse_store.hpp"

namespace spikemux::sim {

/// What is left to deliver of a batch's weights.
class WeightParts {
 public:
  /// For rows of a store with doubles, after they have passed their spikes. `releases` has a factor for each
  /// row, or is empty. `effective` stands for the synapses that have no double.
  void start(const InputGrid& grid, const SynapseStore& store, std::span<const RowSpike> rows,
             std::span<const double> releases, const float* effective);
  /// Writes each weight's next part. False if nothing was left.
  bool take(float* parts);

 private:
  std::vector<double> rests_;
};

}  // namespace spikemux::sim
