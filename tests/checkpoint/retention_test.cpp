// What stays on the disks: enough for every saved step, and no more than the stated room.
#include "checkpoint/files/names.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/toy_run.hpp"
#include "support/known_bugs.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using Replayable = CheckpointPolicy::Replayable;

class Retention : public ToyRun {
 protected:
  std::vector<Step> kept_steps(Machine machine = 0) const {
    std::vector<Step> steps;
    for (const Path& each : checkpoints(machine)) {
      if (const auto id = checkpoint::CheckpointId::parse(each.filename().string()))
        steps.push_back(id->step);
    }
    return steps;
  }

  /// A whole checkpoint of step 20, and brief ones from there on.
  void run_on_an_anchor(Rank processes, Machine machines, Step last_step) {
    model.replays = true;
    policy = {When::periodic, 20, Replayable::copied};
    finish(processes, machines, 20);
    policy = {When::periodic, 20, Replayable::replayed, 1000};
    finish(processes, machines, last_step);
  }

  /// Of two machines that have saved step 40, one leaves its folder, with the beginning of a save of step
  /// 100.
  void leave_with_an_interrupted_save() {
    model.replays = true;
    policy = {When::periodic, 20, Replayable::copied};
    finish(2, 2, 40);
    auto interrupted = checkpoint::CheckpointId::parse(checkpoints().back().filename().string()).value();
    interrupted.step = 100;
    fs::create_directory(folder(1) / "checkpoints" / interrupted.name());
    take_in(disk, folder(), folder(1));
  }

  /// Ends the run when rank 0's part of `step` is stored, and rank 1's is not.
  void crash_in_the_save_of(Step step, Step last_step) {
    const auto is_of_step = [=](const Path& path) {
      const auto id = checkpoint::CheckpointId::parse(path.parent_path().filename().string());
      return id && id->step == step;
    };
    before_disk = [&](std::string_view operation, const Path& path) {
      if (operation != "rename" || path.filename() != "part1.state.tmp" || !is_of_step(path)) return;
      while (!fs::exists(path.parent_path() / "part0.state")) scheduler.sleep(std::chrono::milliseconds(1));
      throw Fault("a test's crash");
    };
    EXPECT_EQ(run_all(2, 1, last_step)[1].error, "a test's crash");
    before_disk = [](std::string_view, const Path&) {};
  }

  /// From now on, no disk may hold more checkpoints when a part is begun.
  void allow_room_for(std::size_t most) {
    before_disk = [this, most](std::string_view operation, const Path& path) {
      if (operation != "create" || path.stem().extension() != ".state") return;
      const std::vector<std::string> names = disk.list(path.parent_path().parent_path());
      EXPECT_LE(checkpoint::parse_all<checkpoint::CheckpointId>(names).size(), most) << path;
    };
  }

  /// Ends a recovery that has stored the checkpoint anew.
  void crash_in_the_load(Rank processes, Machine machines, Step last_step) {
    before_disk = [](std::string_view, const Path& path) {
      if (path.filename().string().starts_with("saved")) throw Fault("killed");
    };
    EXPECT_THAT(run_all(processes, machines, last_step)[0].error, testing::HasSubstr("killed"));
    before_disk = [](std::string_view, const Path&) {};
  }

  /// Runs `body` once for each path in `folder()`, on a fresh copy of all machines' folders.
  void for_each_stored(const std::function<bool(const Path&)>& counts,
                       const std::function<void(const Path&)>& body) {
    const Scratch backup;
    fs::copy(scratch.path(), backup.path(), fs::copy_options::recursive);
    std::vector<Path> paths;
    for (const auto& entry : fs::recursive_directory_iterator(folder())) {
      if (counts(entry.path())) paths.push_back(entry.path());
    }
    ASSERT_FALSE(paths.empty());
    for (const Path& path : paths) {
      SCOPED_TRACE(path);
      fs::remove_all(scratch.path());
      fs::copy(backup.path(), scratch.path(), fs::copy_options::recursive);
      body(path);
    }
  }

  /// The first leaves a rewriting that lacks a copy, and a disk is lost after the second.
  void interrupt_two_recoveries() {
    finish(4, 2, 40);
    crash_in_the_load(2, 2, 60);
    for (const Path& each : checkpoints(1)) {
      if (each.filename().string().find("parts2") != std::string::npos) fs::remove(each / "copy0.state");
    }
    before_disk = [](std::string_view, const Path& path) {
      if (path.stem().extension() == ".state") throw Fault("killed");
    };
    EXPECT_THAT(run_all(3, 2, 60)[0].error, testing::HasSubstr("killed"));
    fs::remove_all(folder(0));
  }
};

TEST_F(Retention, RemovesWhatAKilledRecoveryLeftAmongTheBases) {
  run_on_an_anchor(1, 1, 60);
  // Its epoch is in no other name.
  const checkpoint::CheckpointId id{
      .step = 60, .parts = 1, .epoch = newest_epoch(disk, folder()) + (1U << 30)};
  const Path scratch = folder() / "checkpoints/bases" / id.name();
  disk.make_folder(scratch);
  disk.create(scratch / "brief0.tmp");
  finish(1, 1, 100);
  EXPECT_FALSE(fs::exists(scratch));
}

TEST_F(Retention, AnInterruptedSaveGivesUpItsRoomBeforeTheNext) {
  finish(2, 1, 40);
  for (int crash = 0; crash < 3; ++crash) {
    crash_in_the_save_of(60, 100);
    EXPECT_THAT(kept_steps(), ElementsAre(20, 40, 60));
  }
  EXPECT_EQ(finish(2, 1, 50).result.first_step, 40U);
  EXPECT_THAT(kept_steps(), ElementsAre(40, 50));
}

TEST_F(Retention, NoSaveBeginsBeforeAllHaveRemovedWhatTheLastOneOutdates) {
  model.replays = true;
  policy = {When::periodic, 5, Replayable::replayed, 1000};
  disk.before_removal = [&](const Path& path) {
    if (path.filename() == "part1.state") scheduler.sleep(std::chrono::milliseconds(20));
  };
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "create" || path.filename() != "part0.state.tmp") return;
    const Path parent = path.parent_path().parent_path();
    const auto begun = checkpoint::parse_all<checkpoint::CheckpointId>(disk.list(parent));
    EXPECT_LE(begun.size(), 3U) << path;
  };
  for (const Step last_step : {40, 80}) finish(2, 1, last_step);
}

TEST_F(Retention, AnInterruptedSaveInALeaversFolderKeepsNoEarlierCheckpoint) {
  leave_with_an_interrupted_save();
  EXPECT_EQ(finish(2, 1, 80).result.first_step, 40U);
  EXPECT_THAT(kept_steps(), ElementsAre(60, 80));
}

TEST_F(Retention, AnInterruptedSaveInALeaversFolderKeepsNoneAfterASecondRecovery) {
  leave_with_an_interrupted_save();
  finish(2, 1, 40);
  finish(2, 1, 80);
  EXPECT_THAT(kept_steps(), ElementsAre(60, 80));
}

TEST_F(Retention, AnInterruptedMoveToAnotherLayoutGivesUpItsRoom) {
  finish(3, 1, 40);
  for (int crash = 0; crash < 3; ++crash) {
    crash_in_the_save_of(40, 100);
    EXPECT_THAT(kept_steps(), ElementsAre(20, 40, 40));
  }
  EXPECT_EQ(finish(2, 1, 100).result.first_step, 40U);
}

TEST_F(Retention, AnInterruptedCleanUpIsFinishedBeforeAMoveToAnotherLayout) {
  finish(3, 1, 40);
  fs::copy(folder() / "checkpoints", scratch.path() / "early", fs::copy_options::recursive);
  finish(3, 1, 60);
  fs::copy(scratch.path() / "early", folder() / "checkpoints",
           fs::copy_options::recursive | fs::copy_options::skip_existing);
  crash_in_the_save_of(60, 100);
  EXPECT_THAT(kept_steps(), ElementsAre(40, 60, 60));
}

TEST_F(Retention, AMoveThatWasKilledWhileLoadingMayBeTakenBackInTheStatedRoom) {
  finish(2, 1, 40);
  crash_in_the_load(1, 1, 60);
  ASSERT_THAT(kept_steps(), ElementsAre(20, 40, 40));
  allow_room_for(3);
  EXPECT_EQ(finish(2, 1, 60).result.first_step, 40U);
}

// If a witness has named the rewriting, that stays too, even once it cannot be used.
TEST_F(Retention, ARewritingThatLacksACopyDoesNotDisplaceItsSource) {
  for (const bool is_named : {true, false}) {
    SCOPED_TRACE(is_named);
    if (!is_named) do_without_witness();
    folder_of = [=](Machine machine) { return is_named ? machine : 10 + machine; };
    interrupt_two_recoveries();
    allow_room_for(is_named ? 4 : 3);
    EXPECT_EQ(finish(3, 2, 60).result.first_step, 40U);
    EXPECT_THAT(kept_steps(1), ElementsAre(40, 60));
  }
}

TEST_F(Retention, ASecondRecoveryKeepsToTheStatedRoom) {
  interrupt_two_recoveries();
  std::atomic<bool> has_a_fourth = false;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "create" || path.stem().extension() != ".state") return;
    const std::vector<std::string> names = disk.list(path.parent_path().parent_path());
    if (checkpoint::parse_all<checkpoint::CheckpointId>(names).size() > 3) has_a_fourth = true;
  };
  EXPECT_EQ(finish(3, 2, 60).result.first_step, 40U);
  before_disk = [](std::string_view, const Path&) {};
  SKIP_AS_OPEN_BUG(1385, has_a_fourth.load(), true);
}

// Without a witness, the saver may yet wake and mark it, and the first recovery may yet wake and remove it.
TEST_F(Retention, AnUnmarkedSaveIsStoredAnewAfterAnUnfinishedRecovery) {
  do_without_witness();
  for (const unsigned disks : {1, 2}) {
    SCOPED_TRACE(disks);
    folder_of = [=](Machine machine) { return 10 * disks + machine % disks; };
    finish(2, 2, 40);
    before_disk = [](std::string_view, const Path& path) {
      if (path.filename().string().starts_with("saved60")) throw Fault("killed");
    };
    EXPECT_THAT(run_all(2, 2, 60)[0].error, testing::HasSubstr("killed"));
    const Path unmarked = checkpoints().back();
    ASSERT_EQ(kept_steps().back(), 60U);
    crash_in_the_load(2, 2, 60);
    allow_room_for(3);
    EXPECT_EQ(finish(2, 2, 60).result.first_step, 60U);
    EXPECT_THAT(kept_steps(), ElementsAre(40, 60));
    EXPECT_FALSE(fs::exists(unmarked));
  }
}

TEST_F(Retention, ABranchRecoversFromALostDiskInTheStatedRoom) {
  finish(2, 2, 40);
  const Origin origin = origin_in(disk, folder());
  origin_on = [&](Machine machine) {
    return Origin{scratch.path() / std::to_string(machine), origin.step, origin.model};
  };
  folder_of = [](Machine machine) { return 10 + machine; };
  finish(2, 2, 100);
  fs::remove_all(folder(1));
  allow_room_for(4);
  EXPECT_EQ(finish(2, 2, 140).result.first_step, 100U);
  for (const Machine machine : {0, 1}) EXPECT_THAT(kept_steps(machine), ElementsAre(40, 120, 140));
}

TEST_F(Retention, ALostCheckpointKeepsItsAnchorWhileItsStepsAreRecomputed) {
  do_without_witness();
  run_on_an_anchor(4, 4, 200);
  for (const Machine machine : {1, 2, 3}) fs::rename(folder(machine), folder(10 + machine));
  for (const Step stop : {50, 110}) {
    wants_stop = [=](Rank, Step step) { return step == stop; };
    EXPECT_EQ(run_all(4, 4, 200)[0].result.last_saved_step, stop + 5);
  }
  for (const Machine machine : {1, 2, 3}) {
    fs::remove_all(folder(machine));
    fs::rename(folder(10 + machine), folder(machine));
  }
  EXPECT_EQ(finish(4, 4, 240).result.first_step, 200U);
}

TEST_F(Retention, ALostCheckpointAndItsAnchorGoOnceTheRunHasPassedIt) {
  do_without_witness();
  run_on_an_anchor(4, 4, 100);
  for (const Machine machine : {1, 2, 3}) fs::remove_all(folder(machine));
  EXPECT_EQ(finish(4, 4, 120).result.first_step, 0U);
  EXPECT_THAT(kept_steps(), ElementsAre(100, 120));
}

TEST_F(Retention, AnAnchorStaysAlthoughNoFileIsLeftOfWhatBuildsOnIt) {
  run_on_an_anchor(2, 1, 200);
  const std::vector<Path> saved = checkpoints();
  ASSERT_THAT(kept_steps(), ElementsAre(20, 180, 200));
  for (const Path& each : {saved[1], saved[2]}) fs::rename(each, scratch.path() / each.filename());
  policy = {When::periodic, 20, Replayable::copied};
  for (const Step stop : {50, 110}) {
    wants_stop = [=](Rank, Step step) { return step == stop; };
    EXPECT_EQ(run_all(2, 1, 200)[0].result.last_saved_step, stop + 5);
  }
  for (const Path& each : {saved[1], saved[2]}) fs::rename(scratch.path() / each.filename(), each);
  EXPECT_EQ(finish(2, 1, 240).result.first_step, 200U);
  EXPECT_EQ(checkpoints().size(), 2U);
}

TEST_F(Retention, ARecoveryBehindALostCheckpointMayBeInterrupted) {
  run_on_an_anchor(2, 1, 200);
  fs::remove_all(checkpoints().back());
  std::atomic<bool> has_noted = false;
  before_disk = [&](std::string_view, const Path& path) {
    if (path.extension() == ".lost") {
      has_noted = true;
    } else if (has_noted && path.filename().string().starts_with("saved")) {
      throw Fault("killed");
    }
  };
  EXPECT_THAT(run_all(2, 1, 240)[0].error, testing::HasSubstr("killed"));
  before_disk = [](std::string_view, const Path&) {};
  EXPECT_EQ(finish(2, 1, 240).result.first_step, 180U);
}

TEST_F(Retention, TheOlderCheckpointStaysWhileAnUnsavedOneBuildsOnTheNewer) {
  model.replays = true;
  policy = {When::periodic, 20, Replayable::copied};
  finish(2, 1, 40);
  const Path newer = checkpoints().back();
  policy = {When::periodic, 20, Replayable::replayed, 1000};
  const auto crash_at = [&](const char* name, Rank processes) {
    before_disk = [name](std::string_view, const Path& path) {
      if (path.filename().native().starts_with(name)) throw Fault("killed");
    };
    EXPECT_THAT(run_all(processes, 1, 60)[0].error, testing::HasSubstr("killed"));
    before_disk = [](std::string_view, const Path&) {};
  };
  crash_at("saved60-", 2);
  crash_at("part", 3);  // The recovery has made room to store step 60 anew.
  fs::remove_all(newer);
  fs::remove_all(folder() / "checkpoints/copies" / newer.filename());
  EXPECT_EQ(finish(3, 1, 80).result.first_step, 20U);
}

TEST_F(Retention, OnOneDiskNoDamagedPartCostsBothCheckpoints) {
  run_on_an_anchor(2, 1, 100);
  for_each_stored([](const Path& path) { return path.extension() == ".state"; },
                  [&](const Path& file) {
                    spoil(file);
                    EXPECT_GE(finish(2, 1, 120).result.first_step, 80U);
                  });
}

TEST_F(Retention, OnOneDiskOneFileOfAnAnchorAfterTheOtherMayBeDamaged) {
  run_on_an_anchor(2, 1, 100);
  const Path part = checkpoints().front() / "part1.state";
  const Path copy = folder() / "checkpoints/copies" / checkpoints().front().filename() / "copy1.state";
  for (const Path& file : {part, copy, part}) {
    spoil(file);
    EXPECT_EQ(finish(2, 1, 100).result.first_step, 100U);
  }
  policy.replayable = Replayable::copied;
  finish(2, 1, 140);
  EXPECT_THAT(files_in(folder(), ".state"), testing::SizeIs(4));
}

TEST_F(Retention, OnOneDiskAnyFileOfTheRecordMayBeDamagedGoneOrBroken) {
  policy.period = 2;  // so that some segments are merged
  finish(2, 1, 60);
  const auto is_segment = [](const Path& path) { return path.filename().string().starts_with("steps"); };
  for_each_stored(is_segment, [&](const Path& file) {
    spoil(file);
    EXPECT_EQ(finish(2, 1, 60).result.first_step, 60U);
    for (const Path& each : files_in(folder(), file.extension() == ".copy" ? ".spikes" : ".copy"))
      fs::remove(each);
    EXPECT_EQ(finish(3, 1, 60).result.first_step, 60U);
    EXPECT_THAT(files_in(folder(), ".damaged"), IsEmpty());
  });
  for_each_stored(is_segment, [&](const Path& broken) {
    disk.is_broken = [&](const Path& path) { return path == broken; };
    EXPECT_EQ(finish(2, 1, 100).result.first_step, 60U);
    EXPECT_EQ(finish(2, 1, 110).result.first_step, 100U);
    disk.is_broken = [](const Path&) { return false; };
  });
}

TEST_F(Retention, TheRecordIsCopiedOnlyWhileItIsOnOneDisk) {
  finish(2, 1, 40);
  finish(2, 2, 80);
  EXPECT_THAT(files_in(scratch.path(), ".copy"), IsEmpty());
  take_in(disk, folder(), folder(1));
  finish(2, 1, 80);
  for (const Path& each : files_in(folder(), ".spikes")) spoil(each);
  EXPECT_EQ(finish(2, 1, 100).result.first_step, 80U);
}

TEST_F(Retention, AnyBrokenFileOrCheckpointOnOneOfSeveralDisksIsMended) {
  run_on_an_anchor(3, 3, 60);
  finish(3, 3, 100);
  const auto can_break = [&](const Path& path) {
    return path.parent_path() != folder() && path.filename() != "bases";
  };
  for_each_stored(can_break, [&](const Path& broken) {
    disk.is_broken = [&](const Path& path) { return path == broken; };
    EXPECT_EQ(finish(3, 3, 160).result.first_step, 100U);
    EXPECT_EQ(finish(3, 3, 180).result.first_step, 160U);
    disk.is_broken = [](const Path&) { return false; };
  });
}

TEST_F(Retention, NeighboursMayLeaveIfOthersShareADisk) {
  folder_of = [](Machine machine) { return machine == 2 ? 0 : machine; };
  finish(14, 7, 40);
  for (const Machine machine : {1, 3}) fs::remove_all(folder(machine));
  folder_of = [](Machine machine) { return machine == 0 ? 0 : machine + 3; };
  EXPECT_EQ(finish(4, 4, 60).result.first_step, 40U);
}

TEST_F(Retention, APartThatIsDamagedBeforeItIsCopiedIsNotSaved) {
  finish(2, 2, 40);
  std::atomic<bool> is_due = true;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation == "create" && path.filename() == "copy1.state.tmp" && is_due.exchange(false))
      flip_bit(path.parent_path() / "part0.state.tmp", checkpoint::body_offset);
  };
  EXPECT_THAT(finish(2, 2, 60).starts, ElementsAre(40, 40));
  EXPECT_EQ(finish(2, 2, 80).result.first_step, 60U);
}

TEST_F(Retention, ASummaryThatCannotBeOpenedComesFromTheOtherKeeper) {
  policy.when = When::never;
  finish(2, 2, 50);
  const Path summary = files_in(folder(), ".summary").at(0);
  fs::remove(summary);
  fs::create_symlink(summary, summary);
  EXPECT_THAT(finish(2, 2, 50).intervals, IsEmpty());
}

TEST_F(Retention, ABranchsFirstCheckpointOutlastsLeaversAndLostDisks) {
  do_without_witness();
  finish(3, 3, 40);
  const Origin origin = origin_in(disk, folder());
  origin_on = [&](Machine machine) {
    return Origin{scratch.path() / std::to_string(machine), origin.step, origin.model};
  };
  folder_of = [](Machine machine) { return 10 + machine; };
  finish(3, 3, 120);
  for (const char* machine : {"0", "1", "2"}) fs::remove_all(scratch.path() / machine);
  for (const Machine machine : {1, 2}) {
    fs::remove_all(folder(machine));
    finish(3, 3, 120);
  }
  for (const Machine machine : {1, 2}) take_in(disk, folder(), folder(machine));
  finish(2, 1, 160);
  EXPECT_THAT(kept_steps(), ElementsAre(40, 140, 160));

  for (const Path& newer : {checkpoints()[1], checkpoints()[2]}) fs::remove_all(newer);
  EXPECT_EQ(finish(2, 1, 180).result.first_step, 40U);
}

TEST_F(Retention, RemovesNoForeignFileAndFollowsNoLink) {
  finish(2, 1, 40);
  const std::vector<Path> old = checkpoints();
  for (const char* name : {"notes.txt", "notes.tmp"}) disk.create(old[0] / name);
  fs::rename(old[1], scratch.path() / "elsewhere");
  fs::create_directory_symlink(scratch.path() / "elsewhere", old[1]);
  EXPECT_THAT(finish(2, 1, 100).starts, ElementsAre(40));
  EXPECT_THAT(disk.list(old[0]), ElementsAre("notes.tmp", "notes.txt"));
  EXPECT_THAT(disk.list(scratch.path() / "elsewhere"), ElementsAre("part0.state", "part1.state"));
}

}  // namespace
}  // namespace spikemux::test
