// Reads the `set` of a gain.
#pragma once

#include "simulator/model/set_weights.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

std::vector<SetWeights> read_set_weights(const Field& field);

}  // namespace spikemux::sim
