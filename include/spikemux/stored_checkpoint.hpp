// Reads a checkpoint outside a run, such as to export learned weights.
#pragma once

#include <memory>

#include "spikemux/run.hpp"

namespace spikemux {

struct StoredCheckpoint {
  Step step = 0;
  Digest model = 0;                   ///< What Simulation::connect gave; in a branch, mixed with its origin.
  std::unique_ptr<ItemReader> items;  ///< Has all sources and totals. Throws FormatError on damage.
  /// If the items are brief: see replay.hpp. This is the first stage. Each stage's base reads any source's,
  /// and all its spikes come at once.
  std::shared_ptr<const Past> past = {};
};

/// The checkpoint of the last saved step, never an older one. Throws InputError unless `folder` holds
/// all its parts, and those that a replay needs, and no other model's files. It
/// keeps the parts open, as far as the process's limit allows, so that the run may go on.
StoredCheckpoint open_checkpoint(Disk& disk, const Path& folder);
/// Likewise that of `step`, whether or not the folder's mark has reported it as saved.
StoredCheckpoint open_checkpoint(Disk& disk, const Path& folder, Step step);
/// Reads all that the checkpoint of the last saved step needs. Throws as opening it and reading its items do.
void verify_checkpoint(Disk& disk, const Path& folder);

}  // namespace spikemux
