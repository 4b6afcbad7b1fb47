// The memory that every process spends on the model itself.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// For a process with one of so many equal `parts` of the neurons.
double model_bytes(const Model& model, double parts);

}  // namespace spikemux::sim
