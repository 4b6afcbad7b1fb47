// Tells the stored runs whose iaf_cond_exp neurons got more input than releases up to 0.7.1 could follow.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::conversion {

/// Whether a neuron would, if all of its synapses and stimuli fired together several times.
bool has_extreme_conductances(const sim::Model& model);

}  // namespace spikemux::conversion
