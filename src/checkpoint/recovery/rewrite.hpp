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

/// For a sending whose receivers have room for only some states at a time.
struct Pace {
  /// The first state that must not come yet.
  std::function<std::size_t()> limit;
  /// All items before that state have come. If it `is_held_up`, the call waits until the limit is beyond it.
  std::function<void(std::size_t state, bool is_held_up)> on_progress;
};

/// Collective. `supplied` holds one file for each part, over all processes. Gives this process's items to
/// `take`, and returns the counts of the files that it supplied. The states must ascend.
Counts send_to_owners(const Context& context, std::span<const SuppliedPart> supplied, const ItemSink& take,
                      Channel channel = Channel::main, const Pace& pace = {});

/// Collective. The keepers must hold the record up to `step`. Returns when this process has stored its new
/// part.
CheckpointId rewrite_checkpoint(const Context& context, Step step, const PartSurvey& parts);

}  // namespace spikemux::checkpoint
