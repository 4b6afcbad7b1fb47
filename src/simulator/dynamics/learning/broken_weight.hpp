#pragma once

#include <fmt/format.h>

#include "simulator/synapses/list.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {

/// A defined rule has delivered an infinite weight, which is its mark for one that cannot be simulated. Only
/// the process that has the synapse throws this, and the run cannot go on.
struct BrokenWeight : InputError {
  explicit BrokenWeight(const SynapseTypeSpec& type)
      : InputError(fmt::format("synapse type '{}': a rule in NESTML stops a run if a weight changes its sign "
                               "or is no longer a number; bound the weight in the rule",
                               type.name)) {}
};

}  // namespace spikemux::sim
