// Reads a checkpoint outside a run, such as to export learned weights.
#pragma once

#include <memory>

#include "spikemux/run.hpp"

namespace spikemux {

struct StoredCheckpoint {
  Step step = 0;
  Digest model = 0;                   ///< What Simulation::connect gave; in a branch, mixed with its origin.
  std::unique_ptr<ItemReader> items;  ///< Reads any source's. Throws FormatError on damage.
};

/// The checkpoint of the last saved step, never an older one. Throws InputError unless `folder` and its
/// subfolders hold it whole.
StoredCheckpoint open_checkpoint(Disk& disk, const Path& folder);

}  // namespace spikemux
