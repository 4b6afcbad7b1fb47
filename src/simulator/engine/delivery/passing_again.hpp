// Passes spikes in flight through the stored synapses once more, for the input that has yet to arrive.
#pragma once

#include "simulator/engine/input/port_inputs.hpp"
#include "simulator/engine/neurons/spikes_in_flight.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// Through this worker's share of the rows that can_pass_again(). `volleys` are sorted by source. It changes
/// no synapse, and counts in no digest.
void pass_again(Network& network, Worker worker, std::span<const Volley> volleys, PortInputs& input);

}  // namespace spikemux::sim
