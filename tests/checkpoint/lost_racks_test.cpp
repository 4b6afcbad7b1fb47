// Whatever a run has gone through, a lost rack, or any one lost file, costs it no saved step.
#include <fstream>
#include <map>
#include <mutex>
#include <set>

#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/stored_runs.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;

class SavedSteps : public StoredRuns {
 protected:
  /// For each of the `losses` in turn, from the folders as they are now.
  void expect_to_outlast(const std::vector<std::vector<Path>>& losses, Machine machines, Step step) {
    const Scratch state;
    copy(scratch, state);
    for (const std::vector<Path>& lost : losses) {
      for (const Path& path : lost) fs::remove_all(path);
      EXPECT_EQ(finish(machines, machines, step).result.first_step, step) << testing::PrintToString(lost);
      copy(state, scratch);
    }
  }

  /// Each half of the list in a row.
  std::vector<std::vector<Path>> racks(Machine machines) const {
    std::vector<std::vector<Path>> all(machines);
    for (Machine first = 0; first < machines; ++first) {
      for (Machine nth = 0; nth < machines / 2; ++nth) all[first].push_back(folder((first + nth) % machines));
    }
    return all;
  }

  std::vector<std::vector<Path>> folders_of_named_racks() const {
    std::map<std::string, std::vector<Path>> by_name;
    for (Machine machine = 0; machine < named_racks.size(); ++machine)
      by_name[named_racks[machine]].push_back(folder(machine));
    std::vector<std::vector<Path>> all;
    all.reserve(by_name.size());
    for (const auto& [name, folders] : by_name) all.push_back(folders);
    return all;
  }

  /// A letter for each machine.
  void name_racks(std::string_view pattern) {
    named_racks.clear();
    for (const char letter : pattern) named_racks.emplace_back(1, letter);
  }

  /// From the backup, the others go on to `step`. Then the whole list resumes without a rack's folders.
  void expect_to_outlast_racks_without(const std::vector<Machine>& evicted, Machine machines, Step step,
                                       bool keep_their_folders = false) {
    SCOPED_TRACE(testing::PrintToString(std::tuple(evicted, step, keep_their_folders)));
    put_back();
    for (const Machine machine : evicted) left_out.push_back({machine, "evicted" + std::to_string(machine)});
    folder_of = [&](Machine machine) {
      for (const Machine each : evicted) machine += each <= machine ? 1 : 0;
      return machine;
    };
    const auto left = static_cast<Machine>(machines - evicted.size());
    finish(left, left, step);
    left_out = {};
    folder_of = [](Machine machine) { return machine; };
    if (!keep_their_folders) {
      for (const Machine machine : evicted) fs::remove_all(folder(machine));
    }
    expect_to_outlast(named_racks.empty() ? racks(machines) : folders_of_named_racks(), machines, step);
  }

  static std::vector<Path> files_below(const Path& top) {
    std::vector<Path> files;
    for (const auto& entry : fs::recursive_directory_iterator(top)) {
      if (entry.is_regular_file()) files.push_back(entry.path());
    }
    std::ranges::sort(files);
    return files;
  }

  /// Each file that the first machine has in a run is removed or damaged in turn, and the run finishes at
  /// step 90.
  void harm_each_file(Machine machines, const std::function<void()>& check) {
    back_up();
    for (std::size_t nth = 0, count = 1; nth < 2 * count && !HasFailure(); ++nth) {
      put_back();
      Path harmed;
      after_interval = [&](Communicator& communicator, Step) {
        if (communicator.rank() > 0 || !harmed.empty()) return;
        const std::vector<Path> files = files_below(folder());
        count = files.size();
        harmed = files.at(nth / 2);
        nth % 2 == 0 ? spoil(harmed) : disk.remove(harmed);
      };
      finish(machines, machines, 90);
      after_interval = [](Communicator&, Step) {};
      SCOPED_TRACE(harmed);
      check();
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, SavedSteps, kinds_of_runs, name_of_kind);

TEST_P(SavedSteps, OutlastEachRackAfterEachCheckpoint) {
  store(6, 6);
  expect_to_outlast(racks(6), 6, 80);
  finish(6, 6, 100);
  expect_to_outlast(racks(6), 6, 100);
}

TEST_P(SavedSteps, OutlastEachRackOnceTheListHasChanged) {
  store(2, 2);
  for (const Machine machines : {4, 7, 6}) {
    SCOPED_TRACE(machines);
    finish(machines, machines, 80);
    expect_to_outlast(racks(machines), machines, 80);
  }
  folder_of = [](Machine machine) { return machine % 2 * 3 + machine / 2; };
  finish(6, 6, 80);
  expect_to_outlast(racks(6), 6, 80);
}

TEST_P(SavedSteps, OutlastAHostThatIsListedTwice) {
  names = {"a:1", "b:1", "a:2", "b:2"};
  store(4, 4);
  expect_to_outlast({{folder(0), folder(2)}, {folder(1), folder(3)}}, 4, 80);
  names = {"[::1]:1", "b", "[::1]:2", "[::1]:3"};
  finish(4, 4, 100);
  expect_to_outlast({{folder(0), folder(2), folder(3)}, {folder(1)}}, 4, 100);
}

TEST_P(SavedSteps, OutlastARackBesideOneThatSharesAFolder) {
  store(4, 4);
  folder_of = [](Machine machine) { return std::max<Machine>(machine, 2) - 2; };
  for (const Step step : {80, 100}) {
    finish(6, 6, step);
    expect_to_outlast({{folder(3), folder(4), folder(5)}, {folder(0)}}, 6, step);
  }
}

TEST_P(SavedSteps, OutlastEachRackOfTheFullListAfterAnEviction) {
  store(4, 4);
  back_up();
  for (Machine evicted = 0; evicted < 4; ++evicted) {
    for (const bool keep_its_folder : {false, true})
      expect_to_outlast_racks_without({evicted}, 4, 100, keep_its_folder);
  }
}

using StepsOfEightMachines = SavedSteps;
INSTANTIATE_TEST_SUITE_P(Kinds, StepsOfEightMachines, testing::Values("whole", "slices"), name_of_kind);

// At step 80 the recovery has only moved the files. At 100 the chain has old and new links.
TEST_P(StepsOfEightMachines, OutlastEachRackOfTheFullListOnceOverAQuarterIsEvicted) {
  store(8, 8);
  back_up();
  for (const Step step : {80, 100}) expect_to_outlast_racks_without({0, 1, 2}, 8, step);
}

TEST_P(StepsOfEightMachines, OutlastEachRackBeforeAndAfterAnEviction) {
  store(8, 8);
  finish(8, 8, 220);
  expect_to_outlast(racks(8), 8, 220);
  back_up();
  expect_to_outlast_racks_without({3}, 8, 220);
}

TEST_P(StepsOfEightMachines, OutlastEachNamedRackWhereverItsMachinesStand) {
  store(8, 8);
  Step step = 80;
  for (const std::string_view pattern : {"abababab", "aaaaabbb", "abbccdda"}) {
    name_racks(pattern);
    finish(8, 8, step += 40);
    expect_to_outlast(folders_of_named_racks(), 8, step);
  }
  EXPECT_THAT(run_all(7, 7, step)[0].error, testing::HasSubstr("named for 8 machines"));
}

using StepsWithoutSlices = SavedSteps;
INSTANTIATE_TEST_SUITE_P(Kinds, StepsWithoutSlices, testing::Values("whole", "branch"), name_of_kind);

TEST_P(StepsWithoutSlices, OutlastAnyTwoOfFourDisksInTwoOrThreeHosts) {
  store(4, 4);
  Step step = 80;
  for (const auto& list : {std::vector<std::string>{"a:1", "a:2", "b:1", "b:2"},
                           {"a:1", "a:2", "a:3", "b"},
                           {"a:1", "b", "a:2", "c"}}) {
    names = list;
    finish(4, 4, step += 20);
    std::vector<std::vector<Path>> pairs;
    for (Machine one = 0; one < 4; ++one) {
      for (Machine other = 0; other < one; ++other) pairs.push_back({folder(one), folder(other)});
    }
    expect_to_outlast(pairs, 4, step);
  }
}

// Releases up to 0.7.1 made no third copy.
TEST_P(SavedSteps, OutlastTwoOppositeDisksOnceARunWithoutThirdCopiesIsResumed) {
  store(6, 6);
  for (Machine machine = 0; machine < 6; ++machine) {
    for (const Path& file : files_below(folder((machine + 4) % 6))) {
      if (file.filename() == "copy" + std::to_string(machine) + ".state") fs::remove(file);
    }
  }
  finish(6, 6, 80);
  const Machine other = model.has_slices ? 2 : 4;  // Slices have no third.
  expect_to_outlast({{folder(1), folder(other)}}, 6, 80);
}

using ThirdCopy = ToyRun;

TEST_F(ThirdCopy, IsBackAtTheEndOfARunThatHasLostIt) {
  std::atomic<bool> is_lost = false;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation == "sync_folder" && path.parent_path() == folder(3) / "checkpoints" &&
        !is_lost.exchange(true)) {
      EXPECT_TRUE(fs::remove(path / "copy0.state"));
    }
  };
  finish(4, 4, 20);
  for (const Machine machine : {0, 2}) fs::remove_all(folder(machine));
  EXPECT_EQ(finish(4, 4, 20).result.first_step, 20U);
}

TEST_P(SavedSteps, OutlastADiskAfterAnyFileWasHarmedInTheRun) {
  store(2, 2);
  harm_each_file(2, [&] { expect_to_outlast(racks(2), 2, 90); });
}

TEST_P(SavedSteps, OnOneDiskOutlastAnyLostOrBrokenFolderOfEarlierState) {
  store(2, 1);
  finish(2, 1, 90);
  back_up();
  std::vector<Path> folders;
  for (const auto& entry : fs::recursive_directory_iterator(folder() / "checkpoints")) {
    if (entry.is_directory() && entry.path().native().find("checkpoints/step0000000090") == std::string::npos)
      folders.push_back(entry.path());
  }
  for (const Path& each : folders) {
    expect_to_outlast({{each}}, 1, 90);
    if (!each.filename().native().starts_with("step")) continue;  // The next save must write into the others.
    disk.is_broken = [&](const Path& path) { return path.native().starts_with(each.native()); };
    EXPECT_EQ(finish(2, 1, 100).result.first_step, 90U) << each;
    disk.is_broken = [](const Path&) { return false; };
    put_back();
  }
}

// As releases up to 0.7.1 put them, and as the merged folders of several disks have them.
TEST_P(SavedSteps, OnOneDiskOutlastALostFolderThoughTheirCopiesLayBesideTheParts) {
  store(2, 1);
  finish(2, 1, 90);
  back_up();
  const Path top = folder() / "checkpoints";
  for (const bool can_link : {true, false}) {
    put_back();
    disk.can_link = can_link;
    const std::size_t files = files_below(top).size();
    std::vector<std::vector<Path>> folders;
    for (const auto& [copies, states] : {std::pair("copies", ""), std::pair("copied-slices", "slices")}) {
      for (const std::string& name : disk.list(top / copies)) {
        folders.push_back({top / states / name});
        fs::copy(top / copies / name, top / states / name);
      }
      fs::remove_all(top / copies);
    }
    finish(2, 1, 90);
    EXPECT_EQ(files_below(top).size(), files);
    expect_to_outlast(folders, 1, 90);
  }
}

using SavedSlices = SavedSteps;
INSTANTIATE_TEST_SUITE_P(Kinds, SavedSlices, testing::Values("slices"), name_of_kind);

TEST_P(SavedSlices, OutlastEachRackOfTheFullListWhereverTheCopiesOfTheOddMachineGo) {
  store(6, 6);
  back_up();
  expect_to_outlast_racks_without({4}, 6, 200);
}

TEST_P(SavedSlices, OutlastEachNamedRackBeforeAndAfterAnEvictionThoughTheyAreScattered) {
  store(8, 8);
  for (const auto& [pattern, step] : {std::pair("aaaabbbb", Step{220}), std::pair("aabbccdd", Step{360})}) {
    SCOPED_TRACE(pattern);
    name_racks(pattern);
    finish(8, 8, step);
    const auto holds_a_copy = [&](Machine machine) {
      return std::ranges::count(files_below(folder(machine) / "checkpoints/slices"), Path("copy3.state"),
                                &Path::filename) > 0;
    };
    ASSERT_GE(std::ranges::count_if(std::array<Machine, 8>{0, 1, 2, 3, 4, 5, 6, 7}, holds_a_copy), 2);
    expect_to_outlast(folders_of_named_racks(), 8, step);
    back_up();
    for (const Step later : {step, step + 20}) expect_to_outlast_racks_without({3}, 8, later);
    put_back();
  }
}

TEST_P(SavedSlices, OnOneDiskOutlastAPartWhoseCopyWasMendedInTheSameCall) {
  store(1, 1);
  const Path copy = files_below(folder() / "checkpoints/copied-slices").front();
  // In an item, so that the damage shows only beside the replay.
  std::fstream(copy, std::ios::in | std::ios::out).seekp(checkpoint::body_offset) << "damage";
  after_interval = [&](Communicator&, Step step) {
    if (step == 90)
      disk.remove(folder() / "checkpoints/slices" / copy.parent_path().filename() / "part0.state");
  };
  EXPECT_THAT(finish(1, 1, 90).starts, testing::ElementsAre(80, 90));
}

/// A run of two machines goes on with four, so that its slices move.
class SlicesMeetingObstacles : public SavedSteps {
 protected:
  void SetUp() override {
    store(stored_on, stored_on);
    back_up();
    before_disk = [this](std::string_view operation, const Path& path) { before_change(operation, path); };
    disk.before_removal = [this](const Path& path) { before_change("remove", path); };
  }

  /// From the stored run. Whether a call has been refused.
  bool move(int allowed_calls, int changes_until_crash = never) {
    put_back();
    allowed_ = allowed_calls;
    until_crash_ = changes_until_crash;
    outcomes = run_all(moved_to, moved_to, 80);
    has_crashed = until_crash_.exchange(never) < 0;
    return allowed_.exchange(never) < 0;
  }

  static constexpr int never = 1 << 30;
  Machine stored_on = 2;
  Machine moved_to = 4;
  std::vector<Machine> limited = {2, 3};
  std::vector<Outcome> outcomes;
  bool has_crashed = false;

 private:
  /// The crash counts the changes of names since the first refusal.
  void before_change(std::string_view operation, const Path& path) {
    if (allowed_ < 0 && (operation == "remove" || operation == "rename")) --until_crash_;
    if (until_crash_ < 0) throw DiskError("crashed");
    const auto has_path = [&](Machine machine) {
      return path.native().starts_with(folder(machine).native());
    };
    const bool is_of_move = path.filename().native().find(".epoch") != std::string::npos;
    if (operation != "remove" && is_of_move && (allowed_ < 0 || --allowed_ < 0) &&
        std::ranges::any_of(limited, has_path))
      throw BrokenFile("refused");
  }

  std::atomic<int> allowed_ = never;
  std::atomic<int> until_crash_ = never;
};

INSTANTIATE_TEST_SUITE_P(Kinds, SlicesMeetingObstacles, testing::Values("slices"), name_of_kind);

TEST_P(SlicesMeetingObstacles, KeepTwoCopiesWhicheverCallIsRefused) {
  // With the last, the way back is refused too.
  for (const std::vector<Machine>& machines : {std::vector<Machine>{3}, {2, 3}, {0, 1, 2, 3}}) {
    limited = machines;
    int calls = 0;
    for (; move(calls) && !HasFailure(); ++calls) {
      SCOPED_TRACE(testing::PrintToString(std::pair(machines, calls)));
      for (const Outcome& outcome : outcomes) EXPECT_EQ(outcome.error, "");
      expect_to_outlast({{folder(0)}, {folder(1)}}, 4, 80);
    }
    EXPECT_GT(calls, 20);
  }
}

TEST_P(SlicesMeetingObstacles, GiveTheirRoomBack) {
  ASSERT_TRUE(move(0));
  const std::size_t files = files_below(folder(3)).size();
  for (int calls = 1; move(calls); ++calls) {
    EXPECT_THAT(outcomes[0].notices, testing::HasSubstr("lack the room")) << calls;
    EXPECT_EQ(files_below(folder(3)).size(), files) << calls;
  }
  EXPECT_GT(files_below(folder(3)).size(), files);
}

TEST_P(SlicesMeetingObstacles, OutlastACrashAndALostDiskOnTheirWayBack) {
  int calls = 0;
  while (move(calls + 1)) ++calls;
  int changes = 0;
  for (; move(calls, changes) && has_crashed && !HasFailure(); ++changes) {
    SCOPED_TRACE(changes);
    expect_to_outlast({{folder(0)}, {folder(1)}, {folder(2)}, {folder(3)}}, 4, 80);
  }
  EXPECT_GT(changes, 20);
}

/// Three machines have become what is left of four, so some parts only gain a third file, while others move.
class ThirdFilesMeetingObstacles : public SlicesMeetingObstacles {
 protected:
  ThirdFilesMeetingObstacles() { stored_on = moved_to = 3; }
};

INSTANTIATE_TEST_SUITE_P(Kinds, ThirdFilesMeetingObstacles, testing::Values("slices"), name_of_kind);

TEST_P(ThirdFilesMeetingObstacles, AreNotMissedOnceTheMovesHaveGoneBack) {
  left_out = {{1, "evicted"}};
  limited = {0};
  int calls = 0;
  for (; move(calls); calls += 3) {
    for (const Outcome& outcome : outcomes) {
      EXPECT_EQ(outcome.error, "") << calls;
      EXPECT_THAT(outcome.notices, testing::Not(testing::HasSubstr("missing"))) << calls;
    }
    EXPECT_EQ(outcomes[0].result.recoveries, 0U) << calls;
  }
  EXPECT_GT(calls, 20);
}

/// The list stays as it is, and some disks refuse all slices that a recovery sends them.
class SlicesBesideFullDisks : public SavedSteps {
 protected:
  void SetUp() override {
    before_disk = [this](std::string_view operation, const Path& path) {
      const auto has_path = [&](Machine machine) {
        return path.native().starts_with(folder(machine).native());
      };
      const bool is_of_copy = path.native().find("slices/") != std::string::npos &&
                              path.filename().native().find(".epoch") != std::string::npos;
      const bool is_admitted = has_path(5) && admitted.contains(path.filename().native().substr(0, 5));
      if (operation != "remove" && is_of_copy && !is_admitted && std::ranges::any_of(full, has_path))
        throw BrokenFile("refused");
      if (operation == "rename" && is_of_copy) count_substitute(path);
    };
  }

  /// Of six disks, the first is replaced, and its files go to the second and the last.
  void store_with_substitutes() {
    store(6, 6);
    fs::remove_all(folder(0));
    full = {0, 2, 4};
    finish(6, 6, 80);
  }

  void expect_to_stop_until_there_is_room(Rank processes,
                                          const std::string& reason = "lack the room for the copies") {
    for (int attempt = 0; attempt < 2; ++attempt) {
      for (const Outcome& outcome : run_all(processes, 6, 100)) {
        ASSERT_EQ(outcome.status, 3) << outcome.error;
        EXPECT_THAT(outcome.error, testing::ContainsRegex(reason));
      }
    }
    full = {};
    EXPECT_EQ(finish(processes, 6, 80).result.first_step, 80U);
    expect_to_outlast(racks(6), 6, 80);
  }

  /// From the backup, with a kill before the `fatal` second substitute gets its name. Counts those.
  int mend_first_disk(Rank processes, int fatal) {
    put_back();
    fs::remove_all(folder(0));
    named_.clear();
    seconds_ = 0;
    fatal_ = fatal;
    EXPECT_EQ(run_all(processes, 6, 80)[0].status, fatal == 0 ? 0 : 3);
    fatal_ = 0;
    return seconds_;
  }

  /// Of six. So it is after a kill, if the first disk's files were to go to the second and the last.
  void leave_one_of_two_substitutes() {
    for (const Path& file : files_below(folder(0) / "checkpoints/slices"))
      fs::rename(file, folder(1) / fs::relative(file, folder(0)));
  }

  std::vector<Machine> full;
  std::set<std::string> admitted;  ///< The files that the sixth disk takes even if it is full.

 private:
  void count_substitute(const Path& path) {
    const std::lock_guard lock(mutex_);
    if (!named_.insert(path.parent_path().filename() / path.filename()).second && ++seconds_ == fatal_)
      throw DiskError("killed");
  }

  std::mutex mutex_;
  std::set<Path> named_;
  int seconds_ = 0;
  int fatal_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Kinds, SlicesBesideFullDisks, testing::Values("slices"), name_of_kind);

TEST_P(SlicesBesideFullDisks, OutlastEachRackThoughOtherProcessesMendThem) {
  store(6, 6);
  fs::remove_all(folder(0));
  full = {0, 2, 4};
  finish(12, 6, 80);
  full = {};
  expect_to_outlast(racks(6), 6, 80);
}

TEST_P(SlicesBesideFullDisks, StopOtherProcessesThatHaveNoSafePlaceForThem) {
  store(4, 4);
  fs::remove_all(folder(0));
  full = {0, 1};
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (const Outcome& outcome : run_all(8, 4, 80)) EXPECT_EQ(outcome.status, 3) << outcome.error;
  }
  full = {0};
  EXPECT_EQ(finish(8, 4, 80).result.first_step, 80U);
  full = {};
  expect_to_outlast(racks(4), 4, 80);
}

TEST_P(SlicesBesideFullDisks, GetTheSubstituteThatAKillHasLeftOut) {
  store(6, 6);
  leave_one_of_two_substitutes();
  full = {0, 2, 4};
  finish(6, 6, 80);
  full = {};
  expect_to_outlast(racks(6), 6, 80);
}

TEST_P(SlicesBesideFullDisks, StopTheRunIfNoDiskTakesTheSubstituteThatAKillHasLeftOut) {
  store(6, 6);
  back_up();
  for (const Rank processes : {6, 12}) {
    SCOPED_TRACE(processes);
    full = {0, 2, 4};
    const int all = mend_first_disk(processes, 0);
    ASSERT_GT(all, 0);
    ASSERT_EQ(mend_first_disk(processes, all), all);
    full = {0, 1, 2, 4, 5};
    // Now and then, the kill leaves a state in which a refused copy stops the run first.
    expect_to_stop_until_there_is_room(processes, "lack the room for the copies|refused");
  }
}

TEST_P(SlicesBesideFullDisks, StopTheRunIfNoDiskTakesThePlaceOfALostSubstitute) {
  store_with_substitutes();
  fs::remove_all(folder(5));
  full = {0, 2, 4, 5};
  admitted = {"part5", "copy2"};  // The new disk has room for just its usual share.
  expect_to_stop_until_there_is_room(6);
}

TEST_P(SlicesBesideFullDisks, StopTheRunIfNoDiskTakesThePlaceOfALostFileThatWasAddedLater) {
  store(6, 6);
  leave_one_of_two_substitutes();
  full = {0, 2, 4};
  finish(6, 6, 80);
  fs::remove_all(folder(5));
  full = {0, 2, 4, 5};
  admitted = {"part5", "copy2"};
  expect_to_stop_until_there_is_room(6);
}

TEST_P(SlicesBesideFullDisks, StopTheRunIfOnlyItsSubstitutesNeighbourTakesAPartHome) {
  store(5, 5);
  fs::remove_all(folder(1));
  full = {1};
  finish(5, 5, 80);  // Part 1 now lies on disks 0 and 3.
  fs::remove_all(folder(3));
  before_disk = [&](std::string_view, const Path& path) {
    if (path.native().find("slices/") != std::string::npos &&
        path.filename().native().starts_with("copy1.state.epoch"))
      throw BrokenFile("refused");
  };
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (const Outcome& outcome : run_all(5, 5, 100))
      ASSERT_THAT(outcome.error, testing::HasSubstr("make room"));
  }
  before_disk = [](std::string_view, const Path&) {};
  EXPECT_EQ(finish(5, 5, 80).result.first_step, 80U);
  expect_to_outlast(racks(5), 5, 80);
}

// Without a note, they look as if the list had been put in another order.
TEST_P(SlicesBesideFullDisks, StayCloseWithoutANoteOnlyUntilARecoveryHasRoom) {
  store(6, 6);
  leave_one_of_two_substitutes();
  full = {0, 2, 4, 5};
  EXPECT_THAT(finish(6, 6, 80).notices, testing::HasSubstr("lack the room to move"));
  full = {};
  EXPECT_EQ(finish(6, 6, 80).result.first_step, 80U);
  expect_to_outlast(racks(6), 6, 80);
}

TEST_P(SlicesBesideFullDisks, StayCloseOnALongerListThoughTheyHaveSubstitutes) {
  store_with_substitutes();
  full = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  EXPECT_THAT(finish(10, 10, 80).notices, testing::HasSubstr("lack the room to move"));
}

TEST_P(SlicesBesideFullDisks, LeaveNoFileOfTheirSubstitutesOnceTheyAreStoredAnew) {
  store_with_substitutes();
  const std::vector<std::string> links = disk.list(folder(1) / "checkpoints/slices");
  finish(6, 6, 500);
  for (const std::string& link : links) EXPECT_FALSE(fs::exists(folder(1) / "checkpoints/slices" / link));
}

TEST_P(SavedSteps, OnOneDiskHaveTheirCopiesAgainAfterAnyFileWasHarmedInTheRun) {
  store(1, 1);
  harm_each_file(1, [&] {
    // Only the last checkpoint has no copy.
    std::vector<std::vector<Path>> halves(2);
    for (const Path& file : files_below(folder())) {
      if (file.native().find("checkpoints/step0000000090") != std::string::npos) continue;
      halves[file.filename().native().find("copy") == std::string::npos ? 0 : 1].push_back(file);
    }
    expect_to_outlast(halves, 1, 90);
  });
}

}  // namespace
}  // namespace spikemux::test
