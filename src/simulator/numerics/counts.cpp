#include "simulator/numerics/counts.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

/// Up to here, counting random bits is faster than rejection.
constexpr std::uint64_t most_coin_flips = 16384;

double real(std::uint64_t count) { return static_cast<double>(count); }

/// ln(a! / b!), without the cancellation that two logarithms of huge factorials would suffer.
double log_factorial_ratio(std::uint64_t a, std::uint64_t b) {
  if (a == b) return 0;
  if (a < b) return -log_factorial_ratio(b, a);
  constexpr std::uint64_t few = 16;
  if (a - b <= few || b < few) {
    const std::uint64_t middle = std::min(a, b + few);
    double product = 1;
    for (std::uint64_t factor = b + 1; factor <= middle; ++factor) product *= real(factor);
    return math::log(product) + log_factorial_ratio(a, middle);
  }
  const auto stirling_rest = [](double n) {
    return (1. / 12 - (1. / 360 - 1 / (1260 * n * n)) / (n * n)) / n;
  };
  const double gap = real(a - b);
  return (real(b) + 0.5) * math::log1p(gap / real(b)) + gap * (math::log(real(a)) - 1) +
         (stirling_rest(real(a)) - stirling_rest(real(b)));
}

/// Stadlober's ratio-of-uniforms method (1990). Its hat covers binomial and hypergeometric distributions on
/// 0 ... largest that lean towards 0. `log_ratio(k)` is the logarithm of P(k) / P(mode).
template <class LogRatio>
std::uint64_t ratio_of_uniforms(double mean, double variance, std::uint64_t largest, const RandomKey& key,
                                std::uint32_t site, const LogRatio& log_ratio) {
  const double width = 1.7155277699214135 * std::sqrt(variance + 0.5) + 0.8989161620588988;
  for (std::uint32_t counter = 0;; ++counter) {
    const RandomBlock block = random_block(key, site, counter);
    const double u = unit_interval(half_of(block, 0));
    const double x = mean + 0.5 + width * (unit_interval(half_of(block, 1)) - 0.5) / u;
    if (x < 0 || x >= real(largest) + 1) continue;
    const auto k = static_cast<std::uint64_t>(x);
    if (k <= largest && 2 * math::log(u) <= log_ratio(k)) return k;
  }
}

}  // namespace

std::uint64_t draw_binomial(const Urn& urn, const RandomKey& key, std::uint32_t site) {
  const std::uint64_t n = urn.draws;
  if (n == 0 || urn.marked == 0) return 0;
  if (2 * urn.marked > urn.total) return n - draw_binomial({n, urn.total - urn.marked, urn.total}, key, site);
  if (2 * urn.marked == urn.total && n <= most_coin_flips) return count_heads(n, key, site);
  const double p = real(urn.marked) / real(urn.total);
  const double log_odds = math::log(p / (1 - p));
  const auto mode = std::min(n, static_cast<std::uint64_t>((real(n) + 1) * p));
  return ratio_of_uniforms(real(n) * p, real(n) * p * (1 - p), n, key, site, [&](std::uint64_t k) {
    return log_factorial_ratio(mode, k) + log_factorial_ratio(n - mode, n - k) +
           (real(k) - real(mode)) * log_odds;
  });
}

std::uint64_t draw_hypergeometric(const Urn& urn, const RandomKey& key, std::uint32_t site) {
  const std::uint64_t n = urn.draws;
  const std::uint64_t marked = urn.marked;
  const std::uint64_t others = urn.total - marked;
  if (n == 0 || marked == 0) return 0;
  if (marked > others) return n - draw_hypergeometric({n, others, urn.total}, key, site);
  if (2 * n > urn.total) return marked - draw_hypergeometric({urn.total - n, marked, urn.total}, key, site);
  const double p = real(marked) / real(urn.total);
  const double variance = real(n) * p * (1 - p) * real(urn.total - n) / real(urn.total - 1);
  const auto mode = static_cast<std::uint64_t>(real(n + 1) * real(marked + 1) / real(urn.total + 2));
  return ratio_of_uniforms(real(n) * p, variance, std::min(n, marked), key, site, [&](std::uint64_t k) {
    return log_factorial_ratio(mode, k) + log_factorial_ratio(n - mode, n - k) +
           log_factorial_ratio(marked - mode, marked - k) +
           log_factorial_ratio(others - n + mode, others - n + k);
  });
}

}  // namespace spikemux::sim
