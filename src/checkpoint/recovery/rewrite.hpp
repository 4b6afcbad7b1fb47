// Writes a checkpoint anew for today's layout and disks. That serves both another layout and a lost file.
#pragma once

#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

struct SuppliedPart {
  Path file;
  std::size_t state = 0;    ///< Tells the checkpoints or links apart that are sent together.
  bool leaves_own = false;  ///< The supplier will read its own items in the file.
};

using ItemSink = std::function<void(std::size_t state, SourceId id, ByteView item)>;

/// Collective. `supplied` holds one file for each part, over all processes. Gives this process's items to
/// `take`, and returns the counts of the files that it supplied. The states must ascend. Meanwhile it tells
/// `on_progress` of a state before which all items have come.
Counts send_to_owners(const Context& context, std::span<const SuppliedPart> supplied, const ItemSink& take,
                      Channel channel = Channel::main,
                      const std::function<void(std::size_t state)>& on_progress = {});

/// Collective. The keepers must hold the record up to `step`. Returns when this process has stored its new
/// part.
CheckpointId rewrite_checkpoint(const Context& context, Step step, const PartSurvey& parts);

}  // namespace spikemux::checkpoint
