// Finds some of a process's learning synapses, without going through the others.
#pragma once

#include "simulator/engine/engine.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// See Engine::visit_learned.
void visit_chosen(Network& network, Workers& workers, const SpikeHistory& history,
                  const SynapseChoice& choice, const LearnedVisitor& visit);

}  // namespace spikemux::sim
