// The time that a rank has taken for each interval of a period, without its waiting for other ranks.
//
// An interval ends when the slowest rank does, so an erratic one costs more than its mean time tells.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Where intervals are many, a sample covers several. Ranks that begin together group them alike.
class OwnTimes {
 public:
  /// `total` is the time so far, counted from any origin.
  OwnTimes(Rank ranks, Duration total)
      : most_samples_(2 * std::clamp<std::size_t>(most_of_all_ranks / 2 / ranks, 2, 64)), total_(total) {}

  /// After each interval. It asks for the total only at the end of a sample, since that disturbs the workers.
  template <class Total>
  void count(const Total& total) {
    if (++uncovered_ < stride_) return;
    add_sample(total());
    if (samples_.size() < most_samples_) return;
    for (std::size_t i = 0; i < most_samples_ / 2; ++i) samples_[i] = samples_[2 * i] + samples_[2 * i + 1];
    samples_.resize(most_samples_ / 2);
    stride_ *= 2;
  }

  /// In seconds. It begins the next period.
  std::vector<float> take(Duration total) {
    if (samples_.empty()) add_sample(total);
    total_ = total;
    uncovered_ = 0;
    stride_ = std::max<std::uint64_t>(1, stride_ * samples_.size() / most_samples_);
    return std::exchange(samples_, {});
  }

 private:
  void add_sample(Duration total) {
    const Duration taken = total - std::exchange(total_, total);
    samples_.push_back(static_cast<float>(to_seconds(std::max(taken, Duration()))));
    uncovered_ = 0;
  }

  /// Each rank gets those of all.
  static constexpr std::size_t most_of_all_ranks = 8192;

  std::size_t most_samples_;
  Duration total_;
  std::vector<float> samples_;
  std::uint64_t stride_ = 1;     // intervals in a sample
  std::uint64_t uncovered_ = 0;  // by the samples
};

}  // namespace spikemux::launch
