// From milliseconds to steps, as NEST rounds them.
#pragma once

#include <cmath>

namespace spikemux::sim {

/// A whole number, still to be checked against the limits. Multiplying by 1/h is not the same as dividing.
inline double delay_in_steps(double delay_ms, double step_ms) {
  return std::floor(delay_ms * (1 / step_ms) + 0.5);
}

inline double in_microseconds(double ms) { return std::floor(1000 * ms + 0.5); }

}  // namespace spikemux::sim
