// Writes a checkpoint anew for today's layout and disks. That serves both another layout and a lost file.
#pragma once

#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// Collective. `supplied` holds one file for each part, over all processes. Adds this process's items to
/// `part`, and returns the counts of the files that it supplied.
Counts gather_own_items(const Context& context, std::span<const Path> supplied, ItemWriter& part);

/// Collective. The keepers must hold the record up to `step`. Returns when this process has stored its new
/// part.
CheckpointId rewrite_checkpoint(const Context& context, Step step, const PartSurvey& parts);

}  // namespace spikemux::checkpoint
