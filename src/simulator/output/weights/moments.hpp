// The number, mean, spread and extremes of some weights.
#pragma once

#include <algorithm>
#include <cstdint>

#include "simulator/dynamics/input/long_sum.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// The last digits depend on the order of the terms, so callers keep to one.
class Moments {
 public:
  void add(double weight) {
    sum_ += weight;
    include(1, weight, weight, weight);
  }

  /// It must have some weights.
  void add(const Moments& other) {
    const double leading = other.sum_.rounded();
    (sum_ += leading) += other.sum_.beyond(leading);
    squares_ += other.squares_;
    include(other.count_, other.mean(), other.least_, other.most_);
  }

  std::uint64_t count() const { return count_; }
  /// Equal weights have themselves as their mean, although their sum is rounded.
  double mean() const { return std::clamp(sum_.rounded() / static_cast<double>(count_), least_, most_); }
  double deviation() const { return std::sqrt(squares_ / static_cast<double>(count_)); }
  double least() const { return least_; }
  double most() const { return most_; }

 private:
  /// Squares are taken about a moving centre, since those about 0 would cancel where the spread is small.
  void include(std::uint64_t count, double centre, double least, double most) {
    const double distance = centre - centre_;
    const auto before = static_cast<double>(count_);
    count_ += count;
    const double shift = distance * (static_cast<double>(count) / static_cast<double>(count_));
    centre_ += shift;
    squares_ += before * distance * shift;
    least_ = std::min(least_, least);
    most_ = std::max(most_, most);
  }

  std::uint64_t count_ = 0;
  LongSum sum_;
  double centre_ = 0;
  double squares_ = 0;
  double least_ = infinity;
  double most_ = -infinity;
};

}  // namespace spikemux::sim
