// The timed part of a rehearsal.
#pragma once

#include "launch/rank/histogram.hpp"
#include "launch/rehearsal/lone_rank.hpp"

namespace spikemux::launch {

/// Times and counts leave out all that the rank did before.
struct TimedRun {
  RunResult result;
  sim::EngineStats stats;
  Histogram interval_times;
  Traffic sent;
  Traffic received;
};

/// Takes the rank from step 0 to `last_step`. The clock stands while the others' spikes are made up.
TimedRun time_run(LoneRank& rank, const Activity& activity, Step last_step);

}  // namespace spikemux::launch
