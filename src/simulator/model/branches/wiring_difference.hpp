// What a branch's model may not change, because the saved state and record rest on it.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Names the first such difference, with its place in `branch`'s file. Empty if there is none.
std::string wiring_difference(const Model& origin, const Model& branch);

}  // namespace spikemux::sim
