// Decides when an automatic checkpoint is due.
#pragma once

#include <algorithm>

#include "spikemux/types.hpp"

namespace spikemux::checkpoint {

/// A checkpoint's cost is the time that the simulation loses from its start until it is saved, against the
/// pace before it. That covers the pause, and what syncing and copying take from the cores and the links.
class Cadence {
 public:
  /// The simulation has reached `step` at `time`.
  struct Moment {
    TimePoint time;
    Step step = 0;
  };

  /// Until the first checkpoint has been timed, it assumes a fast copy of `state_bytes` into the page cache.
  Cadence(Moment start, std::uint64_t state_bytes)
      : saved_(start), due_(start.time + period_for(Duration(state_bytes / 3))) {}

  bool due(TimePoint now) const { return now >= due_; }

  void on_begun(Moment start, Duration held) {
    begun_ = start;
    held_ = held;
    step_time_ = (start.time - saved_.time) / std::max<Step>(1, start.step - saved_.step);
  }

  /// Returns the cost.
  Duration on_saved(Moment now) {
    saved_ = now;
    const Duration lost = now.time - begun_.time - (now.step - begun_.step) * step_time_;
    const Duration cost = std::max(held_, lost);
    due_ = begun_.time + period_for(cost);
    return cost;
  }

  void expect_cheap() { due_ = begun_.time + shortest; }

  /// Leaves a pause for something else out of the measurement.
  void skip(Duration pause) { begun_.time += pause; }

  // Both leave time for the save itself within the promised 10 seconds and 5 minutes.
  static constexpr Duration shortest = std::chrono::seconds(9);
  static constexpr Duration longest = std::chrono::seconds(270);
  static constexpr int budget_percent = 3;
  /// Checkpoints that cost no more come as often as any.
  static constexpr Duration harmless_cost = shortest * budget_percent / 100;

 private:
  static Duration period_for(Duration cost) {
    return std::clamp<Duration>(cost * 100 / budget_percent, shortest, longest);
  }

  Moment begun_;
  Moment saved_;
  Duration held_{};
  Duration step_time_{};  // between the last two checkpoints
  TimePoint due_;
};

}  // namespace spikemux::checkpoint
