// Decides when an automatic checkpoint is due.
#pragma once

#include <algorithm>

#include "spikemux/types.hpp"

namespace spikemux::checkpoint {

class Cadence {
 public:
  /// Until the first checkpoint has been timed, it assumes a fast copy of `state_bytes` into the page cache.
  Cadence(TimePoint start, std::uint64_t state_bytes) { on_checkpoint(start, Duration(state_bytes / 3), 0); }

  bool due(TimePoint now) const { return now >= due_; }

  /// A checkpoint began at `start`, held the simulation up for `held`, and sends `copied_bytes` elsewhere.
  void on_checkpoint(TimePoint start, Duration held, std::uint64_t copied_bytes) {
    const Duration cost = held + copied_bytes * copy_cost_per_byte;
    due_ = start + std::clamp<Duration>(cost * 100 / budget_percent, shortest, longest);
  }

 private:
  // Both leave time for the save itself within the promised 10 seconds and 5 minutes.
  static constexpr Duration shortest = std::chrono::seconds(9);
  static constexpr Duration longest = std::chrono::seconds(270);
  static constexpr int budget_percent = 3;
  /// Copying happens in the background, but may take its processor time from the simulation.
  static constexpr Duration copy_cost_per_byte = std::chrono::nanoseconds(1);

  TimePoint due_;
};

}  // namespace spikemux::checkpoint
