// Refuses the thresholds that only a delivery's digits below 1.2e-38 could decide. The sums have none.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Throws InputError for a neuron whose potential jumps, and whose V_th is within 1e-15 mV of E_L. An equal
/// one is allowed unless a synapse may deliver less than that, since the potential decays towards it.
void check_fine_thresholds(const Model& model);

}  // namespace spikemux::sim
