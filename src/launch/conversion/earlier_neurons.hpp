// Tells the stored runs whose neurons releases up to 0.7.1 computed less exactly.
#pragma once

#include "simulator/dynamics/groups/renewal.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::conversion {

/// The quirks with which some neuron of the model would have other coefficients.
sim::Quirks quirks_of_neurons(const sim::Model& model);
/// The same for the neurons that an edit has just renewed.
sim::Quirks quirks_of_neurons(const sim::Model& model, const sim::Renewal& renewal);

}  // namespace spikemux::conversion
