// Quantiles of any number of durations, in fixed memory and to within 1%.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "spikemux/types.hpp"

namespace spikemux::launch {

class Histogram {
 public:
  void add(Duration duration) {
    const auto ns = static_cast<std::uint64_t>(std::max<Duration::rep>(duration.count(), 0));
    const unsigned shift = std::max<unsigned>(std::bit_width(ns), precision_bits + 1) - (precision_bits + 1);
    ++counts_[(shift << precision_bits) + (ns >> shift)];
    ++total_;
    max_ = std::max(max_, duration);
  }

  std::uint64_t count() const { return total_; }
  Duration max() const { return max_; }

  /// 0 if nothing was added.
  Duration quantile(double fraction) const {
    const auto wanted = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(total_)));
    std::uint64_t bin = 0;
    for (std::uint64_t seen = counts_[0]; seen < wanted;) seen += counts_[++bin];
    const std::uint64_t shift = std::max<std::uint64_t>(bin >> precision_bits, 1) - 1;
    const std::uint64_t lowest = (bin - (shift << precision_bits)) << shift;
    return std::min(max_, Duration(lowest + (std::uint64_t{1} << shift) / 2));
  }

 private:
  static constexpr unsigned precision_bits = 6;  // each doubling has 2^6 bins

  std::array<std::uint64_t, (64 - precision_bits) << precision_bits> counts_{};
  std::uint64_t total_ = 0;
  Duration max_{};
};

}  // namespace spikemux::launch
