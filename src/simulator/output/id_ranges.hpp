// A list of neurons' ids as a user types it, such as 1-100,205.
#pragma once

#include <string_view>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Whether each neuron is in the list. Throws InputError unless all are recorded ones of `populations`.
std::vector<bool> listed_neurons(const Model& model, std::span<const Population> populations,
                                 std::string_view list);

}  // namespace spikemux::sim
