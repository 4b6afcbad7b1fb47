// The reference's recorders.
#pragma once

#include "simulator/reference/network.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::sim::reference {

class Recorders {
 public:
  using Synapses = std::vector<std::pair<const Synapse*, const SynapseState*>>;

  /// Keeps `model` and `network` by reference.
  Recorders(const Model& model, const InputGrid& grid, Network& network);

  /// After the step's spikes were delivered. Sorted, and valid until the next call.
  std::span<const Sample> sample(Step step,
                                 bool is_held = false);  ///< If it is held, multimeters ignore their windows.

 private:
  const Model& model_;
  Network& network_;
  /// For each recorder and each of its neurons, the learning synapses that it samples.
  std::vector<std::vector<Synapses>> weights_;
  std::vector<Sample> samples_;
};

}  // namespace spikemux::sim::reference
