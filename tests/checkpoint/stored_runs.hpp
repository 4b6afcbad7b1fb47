// Each kind of run that stores other files, for tests that try a fault in many places.
#pragma once

#include "checkpoint/toy_run.hpp"

namespace spikemux::test {

inline const auto kinds_of_runs = testing::Values("whole", "anchor", "slices", "branch", "never");
inline std::string name_of_kind(const testing::TestParamInfo<std::string>& info) { return info.param; }

class StoredRuns : public ToyRun, public testing::WithParamInterface<std::string> {
 protected:
  /// Up to step 80. Anchors and chains begin with the second whole checkpoint, and a branch has saved only
  /// its first step.
  void store(Rank processes, Machine machines) {
    model.sources = 24;
    model.replays = GetParam() == "anchor" || GetParam() == "slices";
    model.has_slices = GetParam() == "slices";
    if (GetParam() == "never") policy.when = When::never;
    if (model.replays) {
      finish(processes, machines, 40);
      policy.replayable = CheckpointPolicy::Replayable::replayed;
      policy.base_period = model.has_slices ? 0 : max_step;
      policy.slices_at_once = model.has_slices ? 4 : 0;
    }
    finish(processes, machines, 80);
    if (GetParam() == "branch") replace_by_branch(processes, machines);
  }

  /// Remembers all folders, for put_back().
  void back_up() { copy(scratch, backup_); }
  void put_back() { copy(backup_, scratch); }

  static void copy(const Scratch& from, const Scratch& to) {
    std::filesystem::remove_all(to.path());
    std::filesystem::copy(from.path(), to.path(), std::filesystem::copy_options::recursive);
  }

 private:
  void replace_by_branch(Rank processes, Machine machines) {
    const Origin origin = origin_in(disk, folder());
    const Scratch origins;
    std::filesystem::rename(scratch.path(), origins.path());
    origin_on = [origin, path = origins.path()](Machine machine) {
      return Origin{path / std::to_string(machine), origin.step, origin.model};
    };
    model.kicked_from = origin.step + 1;
    finish(processes, machines, origin.step);
  }

  Scratch backup_;
};

}  // namespace spikemux::test
