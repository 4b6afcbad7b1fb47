// Each target's connections in an order that no layout changes: by synapse type, then by source, then as the
// wiring draws them.
#pragma once

#include <span>
#include <vector>

#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

struct Connection {
  SynapseType type = 0;
  Port port = 0;
  SourceId source = 0;
  Step delay = 0;
  double weight = 0;
};

/// All connections onto each of some ascending neurons, with their initial weights.
std::vector<std::vector<Connection>> connections_onto(const Wiring& wiring,
                                                      std::span<const SourceId> neurons);

/// The same, but by source whatever their type.
std::vector<std::vector<Connection>> connections_by_source(const Wiring& wiring,
                                                           std::span<const SourceId> neurons);

/// The positions in one such list, in the order in which a checkpoint has their weights: by type, then by
/// port, and then as they are.
std::vector<std::size_t> stored_order(std::span<const Connection> list);

}  // namespace spikemux::sim
