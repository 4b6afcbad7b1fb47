// From milliseconds to steps, as NEST rounds them.
#pragma once

#include <cmath>

#include "simulator/numerics/durations.hpp"

namespace spikemux::sim {

/// A whole number, still to be checked against the limits. Multiplying by 1/h is not the same as dividing.
inline double delay_in_steps(double delay_ms, double step_ms) {
  return std::floor(delay_ms * (1 / step_ms) + 0.5);
}

}  // namespace spikemux::sim
