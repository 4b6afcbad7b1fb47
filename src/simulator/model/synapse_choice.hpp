// Some of a model's synapses.
#pragma once

#include "simulator/model/neuron_range.hpp"

namespace spikemux::sim {

/// Those of one type, from any of the sources onto any of the targets.
struct SynapseChoice {
  SynapseType type = 0;
  NeuronSet sources;
  NeuronSet targets;
};

}  // namespace spikemux::sim
