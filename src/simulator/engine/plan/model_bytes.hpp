// The memory that every process spends on the model itself.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

double model_bytes(const Model& model);

/// Beside that, one copy of the parameters that have a number for each neuron with a position.
double position_bytes(const Model& model);

}  // namespace spikemux::sim
