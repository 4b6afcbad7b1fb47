#include "simulator/equations/propagators.hpp"

#include <algorithm>
#include <cmath>

namespace spikemux::sim::equations {
namespace {

using Matrix = std::vector<double>;

/// With a norm of at most 1/4, the terms after so many are below 2^-60.
constexpr int series_terms = 14;

/// Most entries are 0, and those must stay 0 beside an infinite one.
Matrix product(std::span<const double> a, std::span<const double> b, std::size_t size) {
  Matrix result(size * size);
  for (std::size_t i = 0; i < size; ++i) {
    for (std::size_t k = 0; k < size; ++k) {
      if (a[i * size + k] == 0) continue;
      for (std::size_t j = 0; j < size; ++j) {
        if (b[k * size + j] != 0) result[i * size + j] += a[i * size + k] * b[k * size + j];
      }
    }
  }
  return result;
}

}  // namespace

std::vector<double> propagators(std::span<const double> a, std::size_t size, double h) {
  double norm = 0;
  for (const double entry : a) norm += std::abs(entry);
  int halvings = 0;
  for (; std::isfinite(norm) && norm * h > 0.25; ++halvings) h /= 2;

  // Q = h (1 + A h / 2 (1 + A h / 3 (...))). P - 1 = A Q keeps the digits of a slow variable.
  Matrix q(size * size);
  for (int term = series_terms; term > 0; --term) {
    q = product(a, q, size);
    for (std::size_t i = 0; i < size; ++i) q[i * size + i] += 1;
    for (double& entry : q) entry = entry * h / term;
  }
  Matrix change = product(a, q, size);
  for (; halvings > 0; --halvings) {
    const Matrix more_q = product(change, q, size), more_change = product(change, change, size);
    for (std::size_t i = 0; i < q.size(); ++i) {
      q[i] = 2 * q[i] + more_q[i];
      change[i] = 2 * change[i] + more_change[i];
    }
  }
  for (std::size_t i = 0; i < size; ++i) change[i * size + i] += 1;
  change.insert(change.end(), q.begin(), q.end());
  return change;
}

}  // namespace spikemux::sim::equations
