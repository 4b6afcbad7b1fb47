// Starts an epoch from the best that the disks hold.
#pragma once

#include <set>

#include "checkpoint/files/noting_disk.hpp"
#include "checkpoint/saving/starting_point.hpp"

namespace spikemux::checkpoint {

class BudgetedDisk;

struct RecoveryOptions {
  const NotingDisk& disk;  ///< The context's ...
  BudgetedDisk& budget;    ///< ... and the one behind it.
  Step last_step = 0;
  CheckpointPolicy checkpoints = {};
  bool may_recompute = true;
  bool accepts_lost_steps = false;
  bool needs_final_state = true;
  bool passes_early_end = false;   ///< See RunSoFar.
  std::uint64_t recoveries = 0;    ///< As far as this process knows.
  Mark reported = {};              ///< The epoch and step that it last knew to be saved, if any.
  std::set<Path> distrusted = {};  ///< Files that failed when they were last read, and are not yet mended.
  std::optional<Interval> taken_back = {};  ///< See Simulation.
  bool keeps_taken_back = false;            ///< For this epoch: see Simulation::step_before_taken_back().

  bool stands(Step step) const { return !taken_back || step < taken_back->first; }
};

/// Collective. May simulate on from the start, but must write nothing, and ends soon after `has_copied` has
/// become true on all processes.
using GoAhead = std::function<void(const std::function<bool()>& has_copied)>;

/// Collective. Loads the newest whole checkpoint, or resets. On return that checkpoint counts as saved:
/// it, all that it builds on and the record up to its step are on sites that lie apart, if there are several.
/// If that takes long, it calls `go_ahead` meanwhile, when `start` has its steps, checkpoint and log.
void recover(Context& context, Simulation& simulation, RecoveryOptions& options, RunObserver& observer,
             StartingPoint& start, const GoAhead& go_ahead);

}  // namespace spikemux::checkpoint
