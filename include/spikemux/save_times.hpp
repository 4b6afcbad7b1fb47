// The times that run() aims for, so that an application can forecast its saving.
#pragma once

#include "spikemux/run.hpp"

namespace spikemux {

/// Automatic checkpoints come no more often ...
Duration shortest_period(const CheckpointPolicy& policy);
/// ... and at least so often, in a run that bounds its replay.
Duration longest_period(const CheckpointPolicy& policy);

/// What the build and the steps since the last save leave of a recovery ...
Duration longest_replay_on(const CheckpointPolicy& policy, Machine machines, Duration build);
/// ... and of one that has all disks, and so the fresh slices.
Duration quick_replay(Duration build, Duration unsaved);

}  // namespace spikemux
