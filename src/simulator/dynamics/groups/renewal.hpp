// What must be made anew after a running model was edited. Its neurons, wiring and gains stay the same.
#pragma once

#include <map>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

struct Renewal {
  bool synapse_types = false;
  bool tau_minus = false;  ///< Or tau_minus_triplet.
  bool stimuli = false;
  bool recorders = false;
  /// Those with new values, by position. Each has the variables that go back to their initial values.
  std::map<std::size_t, std::vector<std::size_t>> populations = {};
  /// Single neurons with new values. Each has the variables that are set, as the neuron holds them.
  std::map<SourceId, std::map<std::size_t, double>> neurons = {};
};

}  // namespace spikemux::sim
