// A step that is listed as kept has all its copies after a recovery, or is named as lacking them.
#include <set>

#include "base/reading.hpp"
#include "checkpoint/stored_runs.hpp"
#include "spikemux/kept_checkpoints.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class KeptSteps : public StoredRuns {
 protected:
  /// Keeps step 60, and goes on until the run itself needs none of its files.
  void keep(Rank processes, Machine machines) {
    policy.keep_period = 60;
    store(processes, machines);
    policy.keep_period = 0;
    policy.replayable = CheckpointPolicy::Replayable::copied;
    finish(processes, machines, end);
  }

  std::vector<Step> listed(Machine machine = 0, KeptCondition condition = KeptCondition::sound) {
    return kept_steps(disk, folder(machine), condition);
  }

  std::vector<Path> kept_files(Machine machine = 0) const {
    return files_in(kept_folder(folder(machine), 60), ".state");
  }

  void expect_a_branch(Machine machines, Step step = 60) {
    const Digest stored = origin_in(disk, folder()).model;
    origin_on = [&](Machine machine) {
      return Origin{scratch.path() / std::to_string(machine), step, stored};
    };
    folder_of = [](Machine machine) { return 100 + machine; };
    const CheckpointPolicy before = std::exchange(policy, {When::periodic, 20});
    EXPECT_EQ(finish(machines, machines, step + 10).result.first_step, step);
    for (Machine machine = 0; machine < machines; ++machine) fs::remove_all(folder(machine));
    policy = before;
    origin_on = [](Machine) { return std::nullopt; };
    folder_of = [](Machine machine) { return machine; };
  }

  static constexpr Step end = 140;
};

INSTANTIATE_TEST_SUITE_P(Kinds, KeptSteps, testing::Values("whole", "anchor", "slices"), name_of_kind);

// Bugs 2553 and 2646.
TEST_P(KeptSteps, OutlastTheLossOfEachRackInTurnAndAreListedOnTheNewDisks) {
  for (const Machine machines : {2, 3, 6}) {
    SCOPED_TRACE(machines);
    fs::remove_all(scratch.path());
    policy = {When::periodic, 20};
    keep(machines, machines);
    for (Machine first = 0; first < machines; ++first) {
      for (Machine nth = 0; nth < machines / 2; ++nth) fs::remove_all(folder((first + nth) % machines));
      EXPECT_EQ(finish(machines, machines, end).notices, "");
      EXPECT_THAT(listed(first), ElementsAre(60));
    }
    expect_a_branch(machines);
  }
}

TEST_P(KeptSteps, OutlastAShrinkingList) {
  keep(5, 5);
  for (const Machine machines : {4, 3, 2, 1}) finish(machines, machines, end);
  EXPECT_THAT(listed(), ElementsAre(60));
  expect_a_branch(1);
}

// Bug 2554.
TEST_P(KeptSteps, OutlastDamageToEachFileInTurn) {
  for (const Machine machines : {1, 2}) {
    fs::remove_all(scratch.path());
    policy = {When::periodic, 20};
    keep(2, machines);
    for (Machine machine = 0; machine < machines; ++machine) {
      for (const Path& file : kept_files(machine)) {
        spoil(file);
        finish(2, machines, end);
        EXPECT_EQ(finish(2, machines, end).notices, "") << file;
      }
    }
    EXPECT_THAT(listed(), ElementsAre(60));
    expect_a_branch(machines);
  }
}

TEST_P(KeptSteps, HaveTheirCopiesOnOneDiskAsSoonAsTheyAreSaved) {
  policy.keep_period = 60;
  store(2, 1);
  std::multiset<Path> names;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "rename" || !path.filename().native().starts_with("saved120")) return;
    for (const Path& file : files_in(kept_folder(folder(), 120), ".state")) names.insert(file.filename());
  };
  finish(2, 1, end);
  EXPECT_GT(names.count("part1.state"), 0U);
  EXPECT_EQ(names.count("copy1.state"), names.count("part1.state"));
}

TEST_P(KeptSteps, AreReadBackAtTheFinish) {
  keep(2, 1);
  const Path file = kept_files().front();
  after_interval = [&](Communicator& communicator, Step step) {
    if (communicator.rank() == 0 && step == 160) spoil(file);
  };
  EXPECT_EQ(finish(2, 1, 200).result.recoveries, 0U);
  EXPECT_EQ(finish(2, 1, 200).notices, "");
}

// As release 0.10.0 has left them.
TEST_P(KeptSteps, AreNamedAsLackingCopiesUntilTheDiskTakesThose) {
  keep(2, 1);
  fs::remove_all(kept_folder(folder(), 60) / "checkpoints/copies");
  before_disk = [](std::string_view operation, const Path& path) {
    if (operation == "create" && path.native().find("/kept/") != std::string::npos) throw DiskError("denied");
  };
  EXPECT_THAT(finish(2, 1, end).notices, HasSubstr("the kept step 60 lacks copies"));
  EXPECT_THAT(listed(0, KeptCondition::lacks_copies), ElementsAre(60));
  EXPECT_THAT(kept_steps(disk, folder()), ElementsAre(60));
  before_disk = [](std::string_view, const Path&) {};
  EXPECT_EQ(finish(2, 1, end).notices, "");
  EXPECT_THAT(listed(), ElementsAre(60));
}

// Bug 2762.
TEST_P(KeptSteps, LeaveTheRoomForTheNextSaves) {
  keep(2, 1);
  const Path copies = kept_folder(folder(), 60) / "checkpoints/copies";
  std::uint64_t lacking = 0;
  for (const auto& state : fs::directory_iterator(copies))
    lacking = std::max(lacking, disk.used_bytes(state));
  fs::remove_all(copies);
  disk.room = 2 * lacking;  // enough for each copy, and as much again
  EXPECT_THAT(finish(2, 1, end).notices, HasSubstr("the kept step 60 lacks copies"));
  disk.room = 1000 * lacking;
  EXPECT_EQ(finish(2, 1, end).notices, "");
}

// Bug 2763.
TEST_P(KeptSteps, LeaveTheRoomForTheStepsThatAreYetToBeKept) {
  keep(1, 1);
  fs::remove_all(kept_folder(folder(), 60) / "checkpoints/copies");
  policy.keep_period = 30;
  back_up();
  // Whether the step gets its copies in the first recovery, if so many further steps are to be kept.
  const auto is_mended = [&](Step further) {
    put_back();
    std::optional<bool> is_sound;
    after_interval = [&](Communicator&, Step) {
      if (!is_sound) is_sound = listed(0, KeptCondition::lacks_copies).empty();
    };
    finish(1, 1, end + 30 * further);
    after_interval = [](Communicator&, Step) {};
    return is_sound.value();
  };
  for (disk.room = 1000; !is_mended(1);) disk.room += disk.room / 4;
  EXPECT_FALSE(is_mended(6));
}

TEST_P(KeptSteps, AreKeptWithoutACopyThatWouldTakeTheRunsRoom) {
  policy.keep_period = 60;
  disk.room = 1;
  store(2, 1);
  EXPECT_THAT(listed(0, KeptCondition::lacks_copies), ElementsAre(60));
  disk.room = 1 << 30;
  policy.keep_period = 0;
  finish(2, 1, end);
  EXPECT_THAT(listed(), ElementsAre(60));
}

// Bug 2763.
TEST_P(KeptSteps, ShareTheirFilesOnANewDiskToo) {
  policy.keep_period = 20;
  store(2, 2);
  finish(2, 2, end);
  const auto files = [&] {  // A file with several names counts once.
    std::vector<Path> distinct;
    for (const Path& file : files_in(kept_folder(folder(1), 0).parent_path(), ".state")) {
      const auto is_same = [&](const Path& other) { return fs::equivalent(file, other); };
      if (std::ranges::none_of(distinct, is_same)) distinct.push_back(file);
    }
    return distinct.size();
  };
  const std::size_t before = files();
  fs::remove_all(folder(1));
  finish(2, 2, end);
  EXPECT_EQ(files(), before);
}

// Bug 2764.
TEST_P(KeptSteps, AreMendedWithoutMeasuringTheRoomForEach) {
  policy.keep_period = 10;
  store(2, 1);
  finish(2, 1, end);
  const auto measurements = [&] {
    disk.measurements = 0;
    finish(2, 1, end);
    return disk.measurements.load();
  };
  const int usual = measurements();
  for (Step step = 10; step <= end; step += 10)
    fs::remove_all(kept_folder(folder(), step) / "checkpoints/copies");
  EXPECT_LE(measurements(), usual + 1);
  EXPECT_THAT(listed(0, KeptCondition::lacks_copies), IsEmpty());
}

// Bug 2767.
TEST_P(KeptSteps, LoseTheDraftsThatAKillHasLeft) {
  keep(2, 1);
  const Path draft = kept_files().front().parent_path() / "copy0.state.epoch1.tmp";
  fs::copy_file(kept_files().front(), draft);
  finish(2, 1, end);
  EXPECT_FALSE(fs::exists(draft));
}

TEST_P(KeptSteps, AreIncompleteWhileTheirFilesCannotBeReadAndLoseNone) {
  keep(2, 2);
  disk.is_broken = [](const Path& path) {
    return path.extension() == ".state" && path.native().find("/kept/") != std::string::npos;
  };
  EXPECT_THAT(finish(2, 2, end).notices, HasSubstr("the kept step 60 is incomplete"));
  EXPECT_THAT(kept_steps(disk, folder(1)), IsEmpty());
  EXPECT_THAT(listed(1, KeptCondition::incomplete), ElementsAre(60));
  disk.is_broken = [](const Path&) { return false; };
  finish(2, 2, end);
  EXPECT_THAT(listed(1), ElementsAre(60));
}

TEST_P(KeptSteps, AreCompleteAgainOnceTheLeaversFoldersAreTakenIn) {
  keep(6, 6);
  for (Machine machine = 1; machine < 6; ++machine) {
    fs::rename(folder(machine) / "checkpoints/kept", scratch.path() / "kept");
    take_in(disk, folder(), folder(machine));
    fs::rename(scratch.path() / "kept", folder(machine) / "checkpoints/kept");
  }
  finish(1, 1, end);
  EXPECT_THAT(listed(0, KeptCondition::incomplete), ElementsAre(60));
  for (Machine machine = 1; machine < 6; ++machine) take_in(disk, folder(), folder(machine));
  EXPECT_THAT(kept_steps(disk, folder()), ElementsAre(60));
}

// Bug 2555.
TEST_P(KeptSteps, AreNotListedUnlessTheyAreWholeWhicheverFolderTheDiskRefuses) {
  store(2, 1);
  back_up();
  std::atomic<int> calls = 0;
  for (int nth = 0; nth <= calls && !HasFailure(); ++nth) {
    SCOPED_TRACE(nth);
    put_back();
    calls = 0;
    policy.keep_period = 100;
    disk.before_new_folder = [&](const Path& path) {
      if (path.native().find("/kept/") != std::string::npos && calls++ == nth) throw DiskError("no room");
    };
    run_all(2, 1, 100);
    disk.before_new_folder = [](const Path&) {};
    if (last_saved_step(disk, folder()) < 100) {
      EXPECT_THAT(kept_steps(disk, folder()), IsEmpty());
    } else {
      expect_a_branch(1, 100);
    }
    policy.keep_period = 0;
    finish(2, 1, 200);
    if (!fs::exists(kept_folder(folder(), 100))) continue;
    EXPECT_THAT(listed(), ElementsAre(100));
    expect_a_branch(1, 100);
  }
}

// Bug 2629.
TEST_P(KeptSteps, AreKeptOnceThoughARecoveryStoresThemAnew) {
  policy.keep_period = 80;
  store(2, 1);
  const std::vector<Path> files = files_in(kept_folder(folder(), 80), ".state");
  finish(3, 1, 100);
  EXPECT_EQ(files_in(kept_folder(folder(), 80), ".state"), files);
}

// Bug 2648.
TEST_P(KeptSteps, MayBeRemovedAtAnyCallThatKeepsThem) {
  store(1, 1);
  back_up();
  policy.keep_period = 100;
  std::atomic<int> calls = 0;
  for (int nth = 0; nth <= calls && !HasFailure(); ++nth) {
    SCOPED_TRACE(nth);
    put_back();
    calls = 0;
    before_disk = [&](std::string_view, const Path& path) {
      if (path.native().find("/kept/") != std::string::npos && calls++ == nth)
        fs::remove_all(kept_folder(folder(), 100));
    };
    disk.before_new_folder = [&](const Path& path) {
      if (path.native().find("/kept/") == std::string::npos || calls++ != nth) return;
      fs::remove_all(kept_folder(folder(), 100));
      throw ReadFailure("create", path, ENOENT);  // as when a parent goes just after it was made
    };
    finish(1, 1, 120);
    disk.before_new_folder = [](const Path&) {};
    before_disk = [](std::string_view, const Path&) {};
    if (!kept_steps(disk, folder()).empty()) expect_a_branch(1, 100);
  }
}

}  // namespace
}  // namespace spikemux::test
