// Learning weights, which lie by source in memory, as each target neuron's list.
//
// A list's order is one that no layout changes: by synapse type, then by source, then as the wiring draws
// them.
#pragma once

#include <functional>

#include "simulator/engine/network.hpp"

namespace spikemux::sim {

struct Connection {
  SynapseType type = 0;
  SourceId source = 0;
  Step delay = 0;
  double weight = 0;
};

/// All connections onto each of some ascending neurons, in that order, with their initial weights.
std::vector<std::vector<Connection>> connections_onto(const Wiring& wiring,
                                                      std::span<const SourceId> neurons);

/// Reads the list that a checkpoint's item begins with, which must be as long as `weights`.
void read_weight_list(ByteReader& in, std::span<double> weights);

/// Called on a neuron's worker, with the neuron's index there and its list.
using WeightList = std::function<void(Worker worker, std::uint32_t index, std::span<double> weights)>;

/// Both go through each worker's neurons in order, holding only a fraction of the lists at a time.
void read_learned_weights(Network& network, Workers& workers, const WeightList& take);
void write_learned_weights(Network& network, Workers& workers, const WeightList& fill);

/// The most memory that those take for each worker with so many learning synapses.
double weight_list_bytes(double synapses);

}  // namespace spikemux::sim
