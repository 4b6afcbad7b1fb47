// Judges what processes report and what disks hold against the promises. It knows the right answer, and
// nothing of how the library gets there.
#pragma once

#include <map>
#include <set>

#include "simulation/model.hpp"
#include "simulation/volume.hpp"

namespace spikemux::simulation {

inline constexpr const char* run_folder = "/scratch/run";

class Checker {
 public:
  Checker(Timeline& timeline, const Model& model) : timeline_(timeline), model_(model), reference_(model) {}

  // Same record, and exactly once.
  void check_state(Step step, SourceId id, std::uint64_t state);
  void check_result(const RunResult& result, Step last_step);
  /// Reads the record, which must be a prefix of the reference's. Returns its last step.
  Step check_record(Disk& disk);
  /// The whole record would survive a power loss at this instant.
  void check_durable_record(const Volume& volume, Step last_step);

  // Done.
  void note_received(Epoch epoch, Rank rank, Rank processes, Step step);
  /// `claim` is true only if every process of the epoch has all spikes up to `step`.
  void check_all_received(Epoch epoch, Step step, const char* claim);
  /// A process that is still joining may report what it has heard of an epoch later than its own.
  void check_done_step(const Liveness& liveness);

  // Saved, and resume.
  void note_saved(Step step) { saved_.insert(step); }
  void note_kept(Step step) { kept_.insert(step); }
  const std::set<Step>& kept_steps() const { return kept_; }
  /// No epoch that begins from now on may start before it.
  Step resume_floor() const { return *saved_.rbegin(); }
  void check_start(Step step, Step floor);
  /// After a recovery, a disk that has a share of the checkpoint of `step` has one of its anchor too.
  void check_anchor(const std::shared_ptr<Volume>& volume, Step step);
  /// Likewise, each part of its chain must be synced twice, and on two disks if there are several.
  void check_links(const std::set<const Volume*>& all, const Volume& own, Step step);
  /// After a recovery to `step` in which nothing was lost.
  void check_room(const Volume& volume, Epoch epoch, Step step);
  /// At the end of a finished run. What is newer than the saved step may stay, and replaced processes that
  /// woke up may have begun one more checkpoint.
  void check_disk_use(const Volume& volume, bool had_sleepers);
  /// More was destroyed than the run has to survive.
  void forgive_newest_checkpoint();
  void forgive_all_checkpoints();
  /// Whether what a folder says is saved must still be there.
  bool trusts_marks() const { return trusts_marks_; }

 private:
  Timeline& timeline_;
  const Model& model_;
  Reference reference_;
  std::map<Epoch, std::vector<Step>> received_;
  std::set<Step> saved_ = {0};
  std::set<Step> kept_;
  bool trusts_marks_ = true;
};

}  // namespace spikemux::simulation
