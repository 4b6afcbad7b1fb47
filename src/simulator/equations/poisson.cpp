#include "simulator/equations/poisson.hpp"

#include <bit>
#include <cmath>
#include <limits>
#include <numbers>

#include "simulator/numerics/math.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim::equations {
namespace {

/// For a count above 0, by Stirling's series. This form keeps its digits for any mean.
double log_chance(double count, double mean) {
  const double excess = count - mean;
  return excess - count * math::log1p(excess / mean) - 0.5 * math::log(2 * std::numbers::pi * count) -
         (1 - 1 / (30 * count * count)) / (12 * count);
}

/// Hörmann's transformed rejection (1993), which takes 1.2 tries. Their numbers are hashed from `share`.
double by_rejection(double mean, double share) {
  const double b = 0.931 + 2.53 * std::sqrt(mean), a = 0.02483 * b - 0.059;
  const double hat = 1.1239 + 1.1328 / (b - 3.4), squeeze = 0.9277 - 3.6224 / (b - 2);
  for (std::uint64_t counter = mix(std::bit_cast<std::uint64_t>(share));; counter += 2) {
    const double centred = unit_interval(mix(counter)) - 0.5, height = unit_interval(mix(counter + 1));
    const double to_edge = 0.5 - std::abs(centred);
    const double count = std::floor((2 * a / to_edge + b) * centred + mean + 0.43);
    if (to_edge >= 0.07 && height <= squeeze) return count;
    if (count > 0 && math::log(height * hat / (a / (to_edge * to_edge) + b)) <= log_chance(count, mean))
      return count;
  }
}

}  // namespace

double poisson_count(double mean, double share) {
  if (!(mean >= 0)) return std::numeric_limits<double>::quiet_NaN();
  if (mean > largest_inverted_mean) return std::isinf(mean) ? mean : by_rejection(mean, share);
  double count = 0;
  for (double term = math::exp(-mean); share > term && term > 0; term *= mean / ++count) share -= term;
  return count;
}

}  // namespace spikemux::sim::equations
