// What a recovery removes: what a crash has interrupted, or kept from being removed.
#pragma once

#include "checkpoint/recovery/checkpoint_search.hpp"

namespace spikemux::checkpoint {

/// All calls are collective.
class CleanUp {
 public:
  CleanUp(const Context& context, Simulation& simulation, const RecoveryOptions& options,
          RunObserver& observer);

  /// Throws if the checkpoint to fall back to is another run's, while nothing has changed yet.
  void refuse_foreign_fallback(const CheckpointChoice& choice) const;
  /// Before the recovery writes anything. `mark` is the agreed one. `first` is as in a Reserve.
  void make_room(const CheckpointChoice& choice, const std::optional<CheckpointId>& first,
                 const Mark& mark) const;
  /// Before the mark goes back from a checkpoint that has left no file in the run's own folders, since
  /// nothing else would tell of it.
  void note_loss(const CheckpointChoice& choice, const Mark& mark) const;
  /// Once `start` counts as saved. Keeps one checkpoint before it, and all after it that stand, which it adds
  /// to its reserve. Once the record is on two disks, its copy on one goes. Returns the one before.
  std::optional<SavedCheckpoint> remove_outdated(StartingPoint& start) const;

 private:
  struct Fallback {
    std::optional<SavedCheckpoint> checkpoint;
    /// A file that could not be read may have changed the choice, or what it builds on. Then nothing is
    /// removed before the next save.
    bool is_in_doubt = false;
  };

  void remove_interrupted(const CheckpointChoice& choice, const Mark& mark) const;
  /// The checkpoints and links before the one to fall back to from `saved`, unless a later one needs them.
  void remove_before_fallback_of(Step saved) const;
  /// Those of earlier steps on which no checkpoint may build.
  void remove_unused_links(Step before) const;
  void remove_for_good(const std::vector<CheckpointId>& ids, StateKind kind) const;
  std::vector<OtherCheckpoint> later_than(Step step) const;
  Fallback best_before(Step step) const;
  std::optional<CheckpointId> anchor_among(std::vector<CheckpointId> all, Interval steps) const;

  const Context& context_;
  const RecoveryOptions& options_;
  RunObserver& observer_;
  SearchPath folders_;
  bool may_be_brief_;
};

}  // namespace spikemux::checkpoint
