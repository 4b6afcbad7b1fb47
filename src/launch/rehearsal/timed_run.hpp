// The timed part of a rehearsal.
#pragma once

#include "launch/rank/histogram.hpp"
#include "launch/rehearsal/lone_rank.hpp"

namespace spikemux::launch {

/// Makes the ranks that play side by side wait for each other in every interval, as they do in a run.
class Lockstep {
 public:
  /// Each of those workers plays one rank.
  explicit Lockstep(const Workers& ranks) : ranks_(ranks), barrier_(ranks.size()) {}

  /// Throws what has ended another rank.
  void meet();
  /// Of what all give. They must meet() before they call it again.
  Step least(Step own);

 private:
  const Workers& ranks_;
  Barrier barrier_;
  std::atomic<Step> least_ = max_step;
};

/// Times and counts leave out all that the rank did before.
struct TimedRun {
  RunResult result;
  sim::EngineStats stats;
  Histogram interval_times;
  Traffic sent;
  Traffic received;
};

/// Takes the rank from step 0 to `last_step`. The clock stands while the others' spikes are made up.
TimedRun time_run(LoneRank& rank, const Activity& activity, std::span<const RateCourse> courses,
                  Step last_step, Lockstep& lockstep);

}  // namespace spikemux::launch
