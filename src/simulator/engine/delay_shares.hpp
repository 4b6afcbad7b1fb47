// How a row type's synapses are spread over the delays, to guess the length of a row's piece.
#pragma once

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

class DelayShares {
 public:
  DelayShares() = default;
  /// `synapses` is by delay.
  explicit DelayShares(std::span<const std::uint64_t> synapses) : at_least_(synapses.size() + 1) {
    std::inclusive_scan(synapses.rbegin(), synapses.rend(), at_least_.rbegin() + 1, std::plus(), 1.0F);
  }

  /// Of a spike's synapses whose input arrives at `arrivals.first` or later: the share that arrives by
  /// `arrivals.last`. The spike was sent before `arrivals.first`, and that is within the longest delay.
  float share(Step sent, Interval arrivals) const {
    const std::size_t end = at_least_.size() - 1;
    const float later = at_least_[std::min<std::size_t>(arrivals.last - sent + std::size_t{1}, end)];
    return 1 - later / at_least_[std::min<std::size_t>(arrivals.first - sent, end - 1)];
  }

 private:
  std::vector<float> at_least_;  // by delay: the synapses with that or a longer one, and 0 at the end
};

}  // namespace spikemux::sim
