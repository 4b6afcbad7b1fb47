#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/wiring/pools.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

double expected_connections(const Projection& projection) {
  const auto pairs = static_cast<double>(pairs_onto(projection, projection.targets));
  switch (projection.rule) {
    case Rule::fixed_indegree:
      return static_cast<double>(projection.count) * projection.targets.size;
    case Rule::fixed_total_number:
      return static_cast<double>(projection.count);
    case Rule::pairwise_bernoulli:
      return pairs * projection.probability;
    case Rule::one_to_one:
      return has_only_banned_autapses(projection) ? 0 : projection.targets.size;
    case Rule::all_to_all:
      return pairs;
    case Rule::from_file:
      break;
  }
  return static_cast<double>(projection.file.rows);
}

}  // namespace

ProjectionBounds bounds_of(const Model& model, const Projection& projection) {
  const double connections = expected_connections(projection);
  if (projection.rule == Rule::from_file) {
    const EdgeFile& file = projection.file;
    return {connections,         file.min_delay,       file.max_delay,
            file.largest_weight, file.smallest_weight, {-file.largest_weight, file.largest_weight}};
  }
  const auto steps = [&](double delay_ms) {
    return static_cast<Step>(std::clamp<double>(delay_in_steps(delay_ms, model.step_ms), 1, max_delay_steps));
  };
  const ValueRange delays_ms = range_of(projection.delay_ms);
  const ValueRange weights = range_of(projection.weight);
  constexpr double rounding = 1e-6;  // a float32 draw may pass its bound by that much
  const double largest = std::max(-weights.low, weights.high);
  return {connections,
          steps(delays_ms.low),
          steps(delays_ms.high),
          std::max<double>(largest, static_cast<float>(largest)),
          small_magnitude_of(projection.weight),
          {weights.low - rounding * std::abs(weights.low), weights.high + rounding * std::abs(weights.high)}};
}

}  // namespace spikemux::sim
