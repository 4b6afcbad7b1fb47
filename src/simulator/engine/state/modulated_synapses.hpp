// What a process does for the synapses that have a modulator, apart from their deliveries.
#pragma once

#include <optional>

#include "simulator/dynamics/learning/catching_up.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// Collective: gives all processes the transmitters' spikes of the next steps, before any spike of those is
/// delivered. `fired` has this process's.
void extend_modulations(Network& network, Communicator& communicator, Interval steps,
                        std::span<const Spike> fired);

/// Collective: each process gives the modulations of its own transmitters to all.
void share_modulations(const Model& model, const Placement& placement, Communicator& communicator,
                       Modulations& modulations);

// For the rest, all spikes up to some step must have been delivered, and none of a later one.

/// Empty unless that type of the model has a modulator. It is valid until the model is edited.
std::optional<CatchingUp> catching_up_of(Network& network, const SpikeHistory& history, SynapseType type);

/// Makes the catch-ups that are due after that step.
void catch_up(Network& network, Workers& workers, const SpikeHistory& history, Step step);

/// Before a script sets that type's weights, or gives it the parameters of `renewed`: catches its synapses up
/// to the step that has `passed`. They stay as they are in the script's present.
void settle_modulated(Network& network, Workers& workers, const SpikeHistory& history, SynapseType changed,
                      Step passed, const SynapseTypeSpec* renewed);

}  // namespace spikemux::sim
