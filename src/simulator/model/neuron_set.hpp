// Reads which neurons of a population a section means.
#pragma once

#include "simulator/model/sections.hpp"

namespace spikemux::sim {

/// `neurons` is an array of ids, or a number n for the population's first n. Without it, all.
NeuronSet read_neuron_set(const std::optional<Field>& neurons, const Population& population);

/// For a message about an id that no neuron has.
std::string describe_ids_near(std::uint64_t id, const Model& model);

}  // namespace spikemux::sim
