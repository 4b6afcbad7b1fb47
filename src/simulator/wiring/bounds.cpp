#include "simulator/model/projection_space.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/expression.hpp"
#include "simulator/wiring/pools.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// 0 only if no pair can be connected, also where the sample has missed the few that can.
double mean_probability(const Projection& projection) {
  if (!projection.varying_probability) return projection.probability;
  const double mean = projection.varying_probability->sample().mean_probability;
  return std::max(mean, projection.probability / Expression::Sample::size);
}

/// For one_to_one. Without gaps, either all pairs are autapses or none is.
double allowed_pairs(const Projection& projection) {
  const std::uint32_t pairs = target_count(projection);
  if (banned_autapses(projection, projection.targets) == 0) return pairs;
  if (!projection.gaps) return is_banned_pair(projection, 0) ? 0 : pairs;
  std::uint32_t allowed = 0;
  for (std::uint32_t nth = 0; nth < pairs; ++nth) allowed += is_banned_pair(projection, nth) ? 0 : 1;
  return allowed;
}

double expected_connections(const Projection& projection) {
  const auto pairs = static_cast<double>(pairs_onto(projection, 0, target_count(projection)));
  switch (projection.rule) {
    case Rule::fixed_indegree:
      return static_cast<double>(projection.count) * target_count(projection);
    case Rule::fixed_outdegree:
      return static_cast<double>(projection.count) * source_count(projection);
    case Rule::fixed_total_number:
      return static_cast<double>(projection.count);
    case Rule::pairwise_bernoulli:
    case Rule::pairwise_poisson:
      return search_of(projection) != nullptr ? projection.space->kernel_sum
                                              : pairs * mean_probability(projection);
    case Rule::one_to_one:
      return allowed_pairs(projection);
    case Rule::all_to_all:
      return pairs;
    case Rule::from_file:
      break;
  }
  return static_cast<double>(projection.file.rows);
}

ProjectionBounds bounds_before_set(const Model& model, const Projection& projection) {
  const double connections = expected_connections(projection);
  if (projection.rule == Rule::from_file) {
    const EdgeFile& file = projection.file;
    return {connections,
            file.min_delay,
            file.max_delay,
            file.largest_weight,
            {-file.largest_weight, file.largest_weight}};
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
          {weights.low - rounding * std::abs(weights.low), weights.high + rounding * std::abs(weights.high)}};
}

}  // namespace

ProjectionBounds bounds_of(const Model& model, const Projection& projection) {
  ProjectionBounds bounds = bounds_before_set(model, projection);
  for (const double given : set_weights_of(projection)) {
    for (const double weight : {given, double{static_cast<float>(given)}}) {
      bounds.largest_weight = std::max(bounds.largest_weight, std::abs(weight));
      bounds.weights = {std::min(bounds.weights.low, weight), std::max(bounds.weights.high, weight)};
    }
  }
  return bounds;
}

double small_weight_of(const Projection& projection) {
  double small = projection.rule == Rule::from_file ? projection.file.smallest_weight
                                                    : small_magnitude_of(projection.weight);
  for (const double given : set_weights_of(projection)) {
    const double size = std::abs(static_cast<float>(given));
    if (size > 0 && (small == 0 || size < small)) small = size;
  }
  return small;
}

}  // namespace spikemux::sim
