// The STDP kernels that lost to StdpRule. They give its bits, and take its arguments.
#pragma once

#include "simulator/dynamics/synapses.hpp"

namespace spikemux::sim {

struct StdpSetting {
  double step_ms;
  const SpikeHistory& history;
  const StdpSynapse& parameters;
};

/// Takes each synapse through its target's spikes, with no vectors.
void learn_one_by_one(const StdpSetting& setting, std::span<const StdpRow> rows);
/// Looks up and queues synapses in scalar code, and has vectors only for the powers.
void learn_with_scalar_queue(const StdpSetting& setting, std::span<const StdpRow> rows);

}  // namespace spikemux::sim
