// Checkpoints that a run keeps beside its two newest, for branches. No run removes them, and none needs them.
// Origin::step may name any of them, also while that run goes on.
#pragma once

#include <vector>

#include "spikemux/disk.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// It has a `checkpoints` like a run's folder, so open_checkpoint() takes it.
Path kept_folder(const Path& run_folder, Step step);

/// The saved steps of which this disk keeps files, ascending.
std::vector<Step> kept_steps(Disk& disk, const Path& run_folder);

/// Keeps the last saved checkpoint of a run that may be going on, and returns its step. Throws as
/// open_checkpoint() does, so the folder must hold all its parts.
Step keep_last_checkpoint(Disk& disk, const Path& run_folder);

}  // namespace spikemux
