// What a recovery has found on the disks, and the saving of its epoch builds on.
#pragma once

#include "checkpoint/epoch/spike_log.hpp"
#include "checkpoint/files/counts.hpp"
#include "checkpoint/record/keeper.hpp"
#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

struct StartingPoint {
  Step step = 0;
  Step saved = 0;  ///< Below `step` only for a run that has finished without a checkpoint.
  Step held = 0;   ///< Of the record. Above `step` if intact spikes are to be simulated again.
  std::shared_ptr<Keeper> record = {};
  std::optional<SavedCheckpoint> checkpoint = {};
  Reserve reserve = {};
  Counts counts = {};  ///< This process's share.
  std::uint64_t recoveries = 0;
  std::optional<SpikeLog> log = {};  ///< Up to `step`, if the epoch needs one.
  Step replayed_steps = 0;
  Duration replay{};
  /// This process's share at `saved`, if the application has that state, and must repeat the finished steps.
  std::optional<Counts> repeats_from = {};
  std::vector<Link> close_links = {};  ///< Those whose files the disks had no room to move apart.
  bool has_kept_folders = false;       ///< On any disk.
  std::vector<Step> kept = {};         ///< Ascending. Those beyond `saved` need not be kept again.
  /// Unless it is 0, the interval that reaches this step ends with a save, which the run waits for.
  Step due = 0;
  /// Unless it is 0, the marks go on naming this later step, and the run stops once it has saved `due`.
  Step stays_saved = 0;
};

}  // namespace spikemux::checkpoint
