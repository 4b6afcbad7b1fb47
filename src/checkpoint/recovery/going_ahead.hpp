// Lets the run simulate while its recovery still reads and copies files.
//
// The simulation writes nothing meanwhile, so the disks go through the same states as if it had waited.
// journal/simulating-before-the-copies.md has the reasons.
#pragma once

#include "checkpoint/recovery/recovery.hpp"
#include "checkpoint/recovery/side_jobs.hpp"

namespace spikemux::checkpoint {

/// Alike on all processes, once the `start` has its steps and its checkpoint.
bool may_go_ahead(const Context& context, const StartingPoint& start, const RecoveryOptions& options);

/// Collective, if it may. Calls `go_ahead` unless the `jobs` of all processes end soon.
void go_ahead_of(SideJobs& jobs, const Context& context, const RecoveryOptions& options,
                 const GoAhead& go_ahead);

/// Collective. Runs `work`, which must use the channel of its context, and goes ahead of it if the run may.
/// Its notices then come at its end.
void work_beside_intervals(const Context& context, const StartingPoint& start, const RecoveryOptions& options,
                           RunObserver& observer, const GoAhead& go_ahead,
                           const std::function<void(const Context&, RunObserver&, SendingPace*)>& work);

}  // namespace spikemux::checkpoint
