// What is known of a distribution's values without drawing them.
#include <bit>
#include <cmath>

#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/expression.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

using Kind = Distribution::Kind;

ValueRange unscaled_range(const Distribution& distribution) {
  if (distribution.kind == Kind::constant) return {distribution.mean, distribution.mean};
  if (distribution.kind == Kind::uniform || distribution.expression)
    return {distribution.min, distribution.max};
  const auto value_at = [&](double z) {
    const double normal = distribution.mean + z * distribution.std;
    const double value = distribution.kind == Kind::lognormal ? math::exp(normal) : normal;
    return std::clamp(value, distribution.min, distribution.max);
  };
  return {value_at(-largest_deviate), value_at(largest_deviate)};
}

/// Within 1e-7, by formula 26.2.17 of Abramowitz and Stegun. The C library's erfc varies with the processor.
double normal_cdf(double z) {
  const double t = 1 / (1 + 0.2316419 * std::abs(z));
  const double series =
      t * (0.319381530 + t * (-0.356563782 + t * (1.781477937 + t * (-1.821255978 + t * 1.330274429))));
  const double tail = 0.3989422804 * math::exp(-z * z / 2) * series;
  return z < 0 ? tail : 1 - tail;
}

/// The distribution function before min, max and scale apply, up to a factor and an offset.
double mass_below(const Distribution& distribution, double value) {
  if (distribution.kind == Kind::uniform) return value;
  const double normal = distribution.kind == Kind::lognormal ? math::log(value) : value;
  return normal_cdf((normal - distribution.mean) / distribution.std);
}

/// The sample may have missed a rare part, so each part also counts, down to a thousandth of its largest
/// value.
double small_magnitude_of(const Expression& expression) {
  double small = expression.sample().smallest;
  for (const PossibleValues::Part part : expression.whole().values.parts) {
    const double largest = std::max(-part.low, part.high);
    if (largest > 0) small = std::min(small, std::max({part.low, -part.high, largest * 0x1p-10}));
  }
  return small;
}

}  // namespace

ValueRange range_of(const Distribution& distribution) {
  const ValueRange range = unscaled_range(distribution);
  const double first = range.low * distribution.scale;
  const double second = range.high * distribution.scale;
  return {std::min(first, second), std::max(first, second)};
}

double share_of_good_tries(const Distribution& distribution) {
  const bool may_miss = distribution.kind == Kind::normal || distribution.kind == Kind::lognormal;
  const ValueRange range = unscaled_range(distribution);
  if (!may_miss || distribution.clips || range.low == range.high) return 1;
  return mass_below(distribution, range.high) - mass_below(distribution, range.low);
}

double large_magnitude_of(const Distribution& distribution) {
  constexpr double z = 3.1;
  const double scale = std::abs(distribution.scale);
  if (distribution.kind == Kind::normal) {
    const double centre = std::clamp(distribution.mean, distribution.min, distribution.max);
    return (std::abs(centre) + z * distribution.std) * scale;
  }
  if (distribution.kind == Kind::lognormal)
    return std::max(math::exp(distribution.mean), distribution.min) * math::exp(z * distribution.std) * scale;
  // What depends on the pair may be rare among all connections, and yet common onto one target.
  const Expression* expression = distribution.expression.get();
  const bool is_sampled =
      expression != nullptr && !expression->has_inputs() && expression->sample().largest > 0;
  return is_sampled ? expression->sample().largest * scale : infinity;
}

double small_magnitude_of(const Distribution& distribution) {
  if (distribution.expression)
    return small_magnitude_of(*distribution.expression) * std::abs(distribution.scale);
  const ValueRange range = unscaled_range(distribution);
  if (range.low == range.high) return std::abs(range.low * distribution.scale);
  const auto mass_within = [&](double magnitude) {
    return mass_below(distribution, std::clamp(magnitude, range.low, range.high)) -
           mass_below(distribution, std::clamp(-magnitude, range.low, range.high));
  };
  const double allowed = 0.0009 * mass_within(infinity);  // With a margin for the approximation.
  // Positive doubles are ordered like their bits, so this bisects the exponent and then 20 more bits.
  std::uint64_t bits = 0;
  for (int bit = 62; bit >= 32; --bit) {
    const auto candidate = std::bit_cast<double>(bits | std::uint64_t{1} << bit);
    if (candidate < std::max(-range.low, range.high) && mass_within(candidate) <= allowed) {
      bits = std::bit_cast<std::uint64_t>(candidate);
    }
  }
  auto small = std::bit_cast<double>(bits);
  for (const double end : {range.low, range.high}) {  // Any share of the draws may be clipped to an end.
    if (distribution.clips && end != 0) small = std::min(small, std::abs(end));
  }
  return small * std::abs(distribution.scale);
}

}  // namespace spikemux::sim
