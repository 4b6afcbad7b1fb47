// Goodness-of-fit checks, at a level that a right distribution fails once in about 100,000 seeds.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

namespace spikemux::sim {

inline double normal_cdf(double z) { return std::erfc(-z / std::sqrt(2.0)) / 2; }

inline double log_choose(double n, double k) {
  return std::lgamma(n + 1) - std::lgamma(k + 1) - std::lgamma(n - k + 1);
}

inline double binomial_probability(double n, double p, double k) {
  return std::exp(log_choose(n, k) + k * std::log(p) + (n - k) * std::log1p(-p));
}

/// Kolmogorov and Smirnov's test.
inline void expect_distributed_as(std::vector<double> sample, const std::function<double(double)>& cdf) {
  std::sort(sample.begin(), sample.end());
  const auto size = static_cast<double>(sample.size());
  double distance = 0;
  for (std::size_t i = 0; i < sample.size(); ++i) {
    distance = std::max(distance, std::abs(cdf(sample[i]) - (static_cast<double>(i) + 0.5) / size));
  }
  EXPECT_LT(distance * std::sqrt(size), 2.5);
}

/// Pearson's test, on both sides: counts that are too even fail as well. Rare classes are pooled.
inline void expect_counts_fit(const std::vector<double>& counts, const std::vector<double>& probabilities) {
  ASSERT_EQ(counts.size(), probabilities.size());
  const double total = std::accumulate(counts.begin(), counts.end(), 0.0);
  double chi_square = 0, freedom = -1, seen = 0, expected = 0, rest = total;
  for (std::size_t i = 0; i < counts.size(); ++i) {
    seen += counts[i];
    expected += probabilities[i] * total;
    rest -= probabilities[i] * total;
    if (i + 1 < counts.size() && (expected < 10 || rest < 10)) continue;
    chi_square += (seen - expected) * (seen - expected) / expected;
    freedom += 1;
    seen = expected = 0;
  }
  ASSERT_GT(freedom, 0);
  const double variance = 2 / (9 * freedom);  // Of the cube root, after Wilson and Hilferty.
  EXPECT_LT(std::abs(std::cbrt(chi_square / freedom) - 1 + variance) / std::sqrt(variance), 4.4)
      << "chi-square " << chi_square << " with " << freedom << " degrees of freedom";
}

inline void expect_even_counts(const std::vector<double>& counts) {
  expect_counts_fit(counts, std::vector<double>(counts.size(), 1 / static_cast<double>(counts.size())));
}

inline void expect_uncorrelated(const std::vector<double>& x, const std::vector<double>& y) {
  const auto size = static_cast<double>(x.size());
  const double mean_x = std::accumulate(x.begin(), x.end(), 0.0) / size;
  const double mean_y = std::accumulate(y.begin(), y.end(), 0.0) / size;
  double xy = 0, xx = 0, yy = 0;
  for (std::size_t i = 0; i < x.size(); ++i) {
    xy += (x[i] - mean_x) * (y[i] - mean_y);
    xx += (x[i] - mean_x) * (x[i] - mean_x);
    yy += (y[i] - mean_y) * (y[i] - mean_y);
  }
  EXPECT_LT(std::abs(xy) / std::sqrt(xx * yy) * std::sqrt(size), 4.4);
}

}  // namespace spikemux::sim
