// The memory that every process spends on the model itself.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

double model_bytes(const Model& model);

}  // namespace spikemux::sim
