#include "simulator/model/limits.hpp"

#include <fmt/format.h>

namespace spikemux::sim {

std::string describe_bad_weight(double weight) {
  return fmt::format("a weight of {} does not fit in float32, which ends at {:.2g}", weight, FLT_MAX);
}

std::string describe_bad_delay(double delay_ms, double step_ms) {
  if (delay_in_steps(delay_ms, step_ms) < 1) {
    return fmt::format("a delay of {} ms rounds to less than one step of {} ms", delay_ms, step_ms);
  }
  return fmt::format("a delay of {} ms exceeds the limit of {} steps ({:.10g} ms)", delay_ms, max_delay_steps,
                     max_delay_steps * step_ms);
}

}  // namespace spikemux::sim
