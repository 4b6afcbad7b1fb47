// What a weight and a delay may be, in a model file and in an edge file.
#pragma once

#include <cfloat>

#include "simulator/model/model.hpp"
#include "simulator/model/time_grid.hpp"

namespace spikemux::sim {

inline bool is_valid_weight(double weight) { return std::abs(weight) <= FLT_MAX; }

inline bool is_valid_delay(double steps) { return steps >= 1 && steps <= max_delay_steps; }

/// The causes, for values that are not valid.
std::string describe_bad_weight(double weight);
std::string describe_bad_delay(double delay_ms, double step_ms);

}  // namespace spikemux::sim
