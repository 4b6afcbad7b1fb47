// A list of neurons' ids as a user types it, such as 1-100,205.
#pragma once

#include <string_view>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Whether each neuron is in the list, which was given to `option`. Throws InputError unless all are of
/// `populations`.
std::vector<bool> listed_neurons(const Model& model, std::span<const Population> populations,
                                 std::string_view list, std::string_view option);

/// The one of that name, or all.
std::span<const Population> named_populations(const Model& model, const std::optional<std::string>& name);

}  // namespace spikemux::sim
