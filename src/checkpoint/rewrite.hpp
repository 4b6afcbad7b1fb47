// Writes a checkpoint anew for today's layout and disks. That serves both another layout and a lost file.
#pragma once

#include "checkpoint/context.hpp"

namespace spikemux::checkpoint {

/// Collective. `supplied` holds one file for each part, over all processes. The keepers must hold the record
/// up to `step`. Returns when this process has stored its new part.
CheckpointId rewrite_checkpoint(const Context& context, Step step, const std::vector<Path>& supplied);

}  // namespace spikemux::checkpoint
