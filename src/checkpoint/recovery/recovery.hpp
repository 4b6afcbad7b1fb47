// Starts an epoch from the best that the disks hold.
#pragma once

#include <set>

#include "checkpoint/epoch/spike_log.hpp"
#include "checkpoint/files/counts.hpp"
#include "checkpoint/record/archive.hpp"
#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

struct RecoveryOptions {
  Step last_step = 0;
  CheckpointPolicy checkpoints;
  bool may_recompute = true;
  bool accepts_lost_steps = false;
  bool needs_final_state = true;
  std::uint64_t recoveries = 0;  ///< As far as this process knows.
  Mark reported;                 ///< The epoch and step that it last knew to be saved, if any.
  std::set<Path> distrusted;     ///< Files that failed when they were last read, and are not yet mended.
};

struct StartingPoint {
  Step step = 0;
  Step saved = 0;           ///< Below `step` only for a run that has finished without a checkpoint.
  Step held = 0;            ///< Of the record. Above `step` if intact spikes are to be simulated again.
  SegmentLists lists = {};  ///< Of the record up to `held`.
  std::optional<SavedCheckpoint> checkpoint = {};
  Reserve reserve = {};
  Counts counts = {};  ///< This process's share.
  std::uint64_t recoveries = 0;
  std::optional<SpikeLog> log = {};  ///< Up to `step`, if the epoch needs one.
  Step replayed_steps = 0;
  Duration replay{};
  /// This process's share at `saved`, if the host has that state, and must repeat the finished steps.
  std::optional<Counts> repeats_from = {};
};

/// Collective. Loads the newest whole checkpoint, or resets. On return that checkpoint counts as saved:
/// it and the record up to its step are on two sites, if there are two.
StartingPoint recover(const Context& context, Simulation& simulation, RecoveryOptions& options,
                      RunObserver& observer);

}  // namespace spikemux::checkpoint
