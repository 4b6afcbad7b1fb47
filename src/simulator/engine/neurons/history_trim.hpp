// Keeps the spike history of STDP targets from growing with the length of a run.
#pragma once

#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// Forgets the spikes that no synapse of this process will ask about. All spikes before `undelivered` have
/// passed their synapses. It costs a pass over the learning rows' traces.
void trim_history(Network& network, Workers& workers, Step undelivered, SpikeHistory& history);

}  // namespace spikemux::sim
