// Reads which neurons a section means.
#pragma once

#include "simulator/model/members.hpp"
#include "simulator/model/sections/sections.hpp"

namespace spikemux::sim {

/// `neurons` is an array of ids, or a number n for the population's first n. Without it, all.
NeuronSet read_neuron_set(const std::optional<Field>& neurons, const Population& population);

/// A population's name, an id, a table with `first`, `last` and `step`, or an ascending array of these.
Members read_members(const Field& field, const ModelDraft& draft);

}  // namespace spikemux::sim
