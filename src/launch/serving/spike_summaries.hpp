// What NEST's neurons remember of their spikes, for the statuses of a script.
//
// The script adds these up (python/spikemux/nest/last_spikes.py). They travel with its events, so it gets
// each spike once even through a recovery, and no checkpoint needs to hold them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "spikemux/placement.hpp"

namespace spikemux::launch {

/// Some spikes of a neuron within one era. An era is NEST's default tau_Ca, rounded up to whole steps.
struct SpikeSummary {
  SourceId neuron = 0;
  Step last_step = 0;
  /// Of exp(t / tau_Ca) with t from the era's start, in units of 2^-40. Integers add up alike in any parts.
  std::uint64_t sum = 0;
};

class SpikeSummaries {
 public:
  /// Of this process's neurons. Each one's come in step order.
  void add(std::span<const Spike> fired, const Placement& placement, double step_ms);
  /// One for each neuron and era with spikes since the last call.
  std::vector<SpikeSummary> take();

 private:
  /// What all spikes of a step add to their sums.
  struct Term {
    Step step = 0;
    Step era_start = 0;
    std::uint64_t value = 0;
  };

  std::array<Term, 64> terms_;  ///< Of the latest steps.
  std::vector<SpikeSummary> summaries_;
  std::vector<std::uint32_t> latest_;  ///< Positions in those, by a neuron's index. They may be stale.
};

}  // namespace spikemux::launch
