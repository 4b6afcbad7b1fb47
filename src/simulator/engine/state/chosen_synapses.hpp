// Finds some of a process's learning synapses, without going through the others.
#pragma once

#include "simulator/engine/engine.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

struct ChosenSynapse {
  SynapseType row_type;
  const Row& row;
  Slot slot;
  std::uint32_t position;  ///< Its target's.
  SourceId target;
  Port port;
  Step delay;
};

/// For a type that has rows of its own. The order is as for Engine::visit_learned().
void for_each_chosen(Network& network, Workers& workers, const SynapseChoice& choice,
                     const std::function<void(Worker, const ChosenSynapse&)>& visit);
/// As Engine::visit_traces().
void visit_chosen_traces(Network& network, Workers& workers, const SynapseChoice& choice,
                         const TraceVisitor& visit);

/// See Engine::visit_learned.
void visit_chosen(Network& network, Workers& workers, const SpikeHistory& history,
                  const SynapseChoice& choice, const LearnedVisitor& visit);

}  // namespace spikemux::sim
