// Which checkpoints and bases stay on the disks while an epoch goes on.
#pragma once

#include "checkpoint/context.hpp"

namespace spikemux::checkpoint {

/// A saved checkpoint, and what its replay would start from.
struct SavedCheckpoint {
  CheckpointId id;
  std::optional<Step> anchor = {};        ///< If it is brief.
  std::optional<CheckpointId> base = {};  ///< The newest that all processes have stored.
};

/// Removes what earlier epochs left up to the step of `newest`, but for `newest` and its base, `older`, their
/// anchors, and a branch's first checkpoint.
void remove_leftovers(const Context& context, const SavedCheckpoint& newest,
                      const std::optional<SavedCheckpoint>& older);

/// Keeps the two newest checkpoints, their anchors, and one base.
class Retention {
 public:
  Retention(const Context& context, const std::optional<SavedCheckpoint>& start);

  /// On all processes, once `newest` counts as saved.
  void keep(const SavedCheckpoint& newest);

 private:
  const Context& context_;
  std::optional<SavedCheckpoint> newest_;
  std::vector<CheckpointId> own_;  // of this epoch, and not yet removed
};

}  // namespace spikemux::checkpoint
