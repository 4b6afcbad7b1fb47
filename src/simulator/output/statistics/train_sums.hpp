// What the statistics keep of one neuron's spikes. All are whole numbers, so no result depends on the cores.
#pragma once

#include <algorithm>
#include <cmath>

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// A window's steps, in bins. A shorter rest at its end is in no bin.
struct BinnedWindow {
  Interval steps;
  Step bin_steps = 1;

  std::uint32_t bin_of(Step step) const { return (step - steps.first) / bin_steps; }
  std::uint32_t bins() const { return (steps.last - steps.first + 1) / bin_steps; }
};

/// Sums up counts that come bin by bin, each in any number of parts.
class BinSums {
 public:
  void add(std::uint32_t bin, std::uint64_t count) {
    const std::uint64_t before = bin == bin_ ? in_bin_ : 0;
    bin_ = bin;
    in_bin_ = before + count;
    sum_ += count;
    squares_ += static_cast<Wide>(count) * (before + in_bin_);
  }
  /// Adds whole bins, which it has had no part of.
  void add(const BinSums& other) {
    sum_ += other.sum_;
    squares_ += other.squares_;
  }
  /// The counts' variance, times the square of the number of bins.
  double spread(std::uint32_t bins) const {
    return static_cast<double>(squares_ * bins - static_cast<Wide>(sum_) * sum_);
  }

 private:
  using Wide = __uint128_t;

  Wide squares_ = 0;
  std::uint64_t sum_ = 0;
  std::uint64_t in_bin_ = 0;
  std::uint32_t bin_ = 0;
};

class IntervalSums {
 public:
  void add(Step step) {
    if (spikes_++ == 0) first_ = last_ = step;
    const std::uint64_t interval = step - last_;
    squares_ += interval * interval;
    last_ = step;
  }

  std::uint64_t spikes() const { return spikes_; }
  bool has_cv() const { return spikes_ >= 3 && last_ > first_; }
  /// The intervals' standard deviation over their mean.
  double cv() const {
    const std::uint64_t sum = last_ - first_;
    return std::sqrt(static_cast<double>(static_cast<__uint128_t>(squares_) * (spikes_ - 1) -
                                         static_cast<__uint128_t>(sum) * sum)) /
           static_cast<double>(sum);
  }

 private:
  std::uint64_t spikes_ = 0;
  std::uint64_t squares_ = 0;
  Step first_ = 0;
  Step last_ = 0;
};

struct TrainSums {
  BinSums bins;
  IntervalSums intervals;
};

}  // namespace spikemux::sim
