// The defaults that depend on the step. They are NEST's.
#pragma once

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// The fewest steps that last 1 ms.
Step steps_in_a_millisecond(double step_ms);

/// A projection's: 1 ms, rounded up.
double default_delay_ms(double step_ms);

/// A noise generator's `dt`: 1 ms if that lies on the grid, and else 10 steps.
Step default_period(double step_ms);

}  // namespace spikemux::sim
