// Each target's connections in an order that no layout changes: by synapse type, then by source, then as the
// wiring draws them.
#pragma once

#include <span>
#include <vector>

#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

struct Connection {
  SynapseType type = 0;
  SourceId source = 0;
  Step delay = 0;
  double weight = 0;
};

/// All connections onto each of some ascending neurons, with their initial weights.
std::vector<std::vector<Connection>> connections_onto(const Wiring& wiring,
                                                      std::span<const SourceId> neurons);

}  // namespace spikemux::sim
