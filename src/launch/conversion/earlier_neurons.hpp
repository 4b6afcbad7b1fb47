// Tells the stored runs whose neurons releases up to 0.7.1 computed less exactly.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::conversion {

/// The quirks with which some neuron of the model would have other coefficients.
sim::Quirks quirks_of_neurons(const sim::Model& model);

}  // namespace spikemux::conversion
