// Which checkpoints and links stay on the disks while an epoch goes on.
#pragma once

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/files/chain.hpp"

namespace spikemux::checkpoint {

/// A saved checkpoint, and what its replay would start from.
struct SavedCheckpoint {
  CheckpointId id;
  bool is_brief = false;
  std::optional<CheckpointId> anchor = {};  ///< Unless it is whole, builds on step 0, or has a chain.
  std::optional<CheckpointId> base = {};    ///< An earlier release's, that a recovery began with.
  Chain chain = {};
  std::vector<Holders> holders = {};  ///< By part, on several sites.
};

/// A folder of parts without which a saved step could be lost.
struct NeededState {
  CheckpointId id;
  StateKind kind = StateKind::checkpoint;
  bool has_fallback = false;  ///< The checkpoint before does without it, so a single disk holds it only once.
  bool is_link = false;
};

/// The checkpoint, and all that it builds on. A base only spares time.
std::vector<NeededState> states_needed_by(const SavedCheckpoint& saved);

/// A checkpoint that a recovery has not loaded. The user may yet bring back files that it lacks, so it is not
/// known which of the checkpoints of its anchor's step, or which base, it will need.
struct OtherCheckpoint {
  CheckpointId id;
  Interval anchor_steps;  ///< See Ancestry.
};

/// What stays beside the two newest checkpoints and what they build on.
struct Reserve {
  /// A branch's first checkpoint. While none is whole, all of that step stay.
  std::optional<CheckpointId> first = {};
  /// Later ones, with all that they may build on, until the run has passed them.
  std::vector<OtherCheckpoint> later = {};
};

/// By the newest checkpoint, and by a branch.
std::vector<NeededState> states_needed_by(const std::optional<SavedCheckpoint>& newest,
                                          const Reserve& reserve);

/// Removes what earlier epochs left, but for `newest` and its base, `older`, what they build on, the
/// `reserve`, and all later checkpoints.
void remove_leftovers(const Context& context, const SavedCheckpoint& newest,
                      const std::optional<SavedCheckpoint>& older, const Reserve& reserve);

/// Likewise, but of the checkpoints only those before `older` and others of the step of `newest`, which is
/// not yet safe.
void remove_before(const Context& context, const SavedCheckpoint& newest,
                   const std::optional<SavedCheckpoint>& older, const Reserve& reserve);

/// Keeps the two newest checkpoints, what they build on, and the newer one's fresh links.
class Retention {
 public:
  Retention(const Context& context, const std::optional<SavedCheckpoint>& start, Reserve reserve);

  const std::optional<SavedCheckpoint>& newest() const { return newest_; }
  std::vector<NeededState> needed_states() const { return states_needed_by(newest_, reserve_); }
  /// One that this epoch has stored without a checkpoint.
  void add_link(const CheckpointId& id) { own_links_.push_back(id); }
  /// On all processes, once `newest` counts as saved.
  void keep(const SavedCheckpoint& newest);

 private:
  const Context& context_;
  std::optional<SavedCheckpoint> newest_;
  Reserve reserve_;
  std::vector<CheckpointId> own_;        // of this epoch, and not yet removed
  std::vector<CheckpointId> own_links_;  // likewise
  bool has_anchors_ = false;
};

}  // namespace spikemux::checkpoint
