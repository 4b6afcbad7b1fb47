// What must be made anew after a running model was edited. Its neurons, wiring and gains stay the same.
#pragma once

#include <map>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

struct Renewal {
  bool synapse_types = false;
  bool tau_minus = false;
  bool stimuli = false;
  bool recorders = false;
  /// Those with new values, by position. Each has the variables that go back to their initial values.
  std::map<std::size_t, std::vector<std::size_t>> populations = {};
  /// The same for single neurons.
  std::map<SourceId, std::vector<std::size_t>> neurons = {};
};

}  // namespace spikemux::sim
