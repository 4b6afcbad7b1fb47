// Durations, as NEST rounds them.
#pragma once

#include <algorithm>
#include <cmath>

#include "spikemux/types.hpp"

namespace spikemux::sim {

inline double in_microseconds(double ms) { return std::floor(1000 * ms + 0.5); }

inline double in_whole_steps(double ms, double step_ms) {
  return std::min<double>(std::ceil(in_microseconds(ms) / in_microseconds(step_ms)), max_step);
}

}  // namespace spikemux::sim
