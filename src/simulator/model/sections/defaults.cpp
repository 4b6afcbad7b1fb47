#include "simulator/model/sections/defaults.hpp"

#include "simulator/model/time_grid.hpp"

namespace spikemux::sim {

Step steps_in_a_millisecond(double step_ms) {
  return static_cast<Step>(std::ceil(1000 / in_microseconds(step_ms)));
}

double default_delay_ms(double step_ms) {
  const Step steps = steps_in_a_millisecond(step_ms);
  // Where the nearest step is the same one, the number stays 1, and with it the model's digest.
  return delay_in_steps(1, step_ms) == steps ? 1 : steps * step_ms;
}

Step default_period(double step_ms) {
  const Step steps = steps_in_a_millisecond(step_ms);
  return steps * in_microseconds(step_ms) == 1000 ? steps : 10;
}

}  // namespace spikemux::sim
