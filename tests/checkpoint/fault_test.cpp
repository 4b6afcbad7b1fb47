// Runs with ended epochs, lost or damaged disks, and folders that must be refused.
#include <map>

#include "checkpoint/files/names.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// Makes the first digit of the name's `nth` number a 9.
std::string with_a_larger_number(std::string name, std::size_t nth) {
  constexpr const char* digits = "0123456789";
  std::size_t at = name.find_first_of(digits);
  for (; nth > 0; --nth) at = name.find_first_of(digits, name.find_first_not_of(digits, at));
  name.at(name.at(at) == '0' && std::isdigit(name.at(at + 1)) != 0 ? at + 1 : at) = '9';
  return name;
}

class Faults : public ToyRun {
 protected:
  void spoil_all(Machine machine) const {
    for (const char* extension : {".state", ".spikes"}) {
      for (const Path& file : files_in(folder(machine), extension)) spoil(file);
    }
  }

  /// Runs until rank 0 fails after `step`.
  void crash_at(Step step, Rank processes, Machine machines) {
    after_interval = [step](Communicator& communicator, Step now) {
      if (communicator.rank() == 0 && now == step) throw Fault("a test's crash");
    };
    EXPECT_EQ(run_all(processes, machines, max_step)[0].error, "a test's crash");
    after_interval = [](Communicator&, Step) {};
  }

  std::map<Path, std::uintmax_t> contents() const {
    std::map<Path, std::uintmax_t> sizes;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(scratch.path())) {
      sizes[entry.path()] = entry.is_directory() ? 0 : entry.file_size();
    }
    return sizes;
  }

  void expect_refusal(Step last_step, const std::string& cause) {
    const auto before = contents();
    for (const Outcome& outcome : run_all(4, 2, last_step)) {
      EXPECT_EQ(outcome.status, 2);
      EXPECT_THAT(outcome.error, HasSubstr(cause));
    }
    EXPECT_EQ(contents(), before);
  }
};

TEST_F(Faults, AnEndedEpochRollsBackToASavedStep) {
  std::vector<Step> pending = {95, 50, 10};
  after_interval = [&](Communicator& communicator, Step step) {
    if (communicator.rank() != 1 || pending.empty() || step != pending.back()) return;
    pending.pop_back();
    communicator.end_epoch();
  };
  const Outcome outcome = finish(4, 2, 130);
  EXPECT_THAT(outcome.starts, ElementsAre(0, 0, testing::AnyOf(20, 40), testing::AnyOf(60, 80)));
  EXPECT_EQ(outcome.result.recoveries, 3U);
  EXPECT_EQ(finish(2, 2, 150).result.recoveries, 3U);
  EXPECT_THAT(checkpoints(), SizeIs(2));
  EXPECT_THAT(files_in(scratch.path(), ".tmp"), IsEmpty());
}

TEST_F(Faults, AnEpochMayEndAtAnyDiskOperationAlsoDuringARecovery) {
  std::atomic<Communicator*> some_rank = nullptr;
  before_run = [&](Communicator& communicator) { some_rank = &communicator; };
  for (int first = 1; first < 400; first += 7) {
    folder_of = [first](Machine machine) { return 10 * first + machine; };
    before_disk = [](std::string_view, const Path&) {};
    finish(3, 2, 25);
    std::filesystem::remove_all(folder(first % 2));
    std::atomic<int> operations = 0;
    before_disk = [&](std::string_view, const Path&) {
      const int count = ++operations;
      if (count == first || count == first + 30) some_rank.load()->end_epoch();
    };
    const Outcome outcome = finish(4, 3, 70);
    EXPECT_GE(outcome.starts.front(), 25U);
    EXPECT_TRUE(std::is_sorted(outcome.saved.begin(), outcome.saved.end()));
    EXPECT_EQ(outcome.notices, "");
    EXPECT_EQ(read_record(folder(1)), read_record(folder(0)));
  }
}

TEST_F(Faults, ARestartAfterAnUncleanEndCountsAsARecovery) {
  crash_at(65, 4, 2);
  const Outcome outcome = finish(4, 2, 100);
  EXPECT_GE(outcome.result.first_step, 40U);
  EXPECT_EQ(outcome.result.recoveries, 1U);
}

TEST_F(Faults, ARecoveryFinishesAnInterruptedCleanUp) {
  using std::filesystem::copy_options;
  finish(2, 1, 40);
  std::filesystem::copy(folder() / "checkpoints", scratch.path() / "early", copy_options::recursive);
  finish(2, 1, 80);
  const std::vector<Path> newest = checkpoints();
  std::filesystem::copy(scratch.path() / "early", folder() / "checkpoints", copy_options::recursive);
  ASSERT_THAT(checkpoints(), SizeIs(4));
  finish(2, 1, 80);
  EXPECT_EQ(checkpoints(), newest);
}

TEST_F(Faults, ARecoveryRemovesUnfinishedCheckpointsThoughNoOlderOneIsWhole) {
  finish(2, 1, 20);
  for (const char* name : {"step0000000005-parts2-epoch1", "step0000000010-parts2-epoch2"}) {
    std::filesystem::create_directory(folder() / "checkpoints" / name);
    disk.create(folder() / "checkpoints" / name / "part0.state");
  }
  finish(2, 1, 20);
  EXPECT_THAT(checkpoints(), SizeIs(2));
}

TEST_F(Faults, ARunThatEndedWithoutACheckpointStillMendsAndTidiesItsLastOne) {
  using std::filesystem::copy_options;
  finish(3, 3, 40);
  std::filesystem::copy(folder() / "checkpoints", scratch.path() / "early", copy_options::recursive);
  finish(3, 3, 80);
  policy = {When::never};
  finish(3, 3, 100);
  std::filesystem::copy(scratch.path() / "early", folder() / "checkpoints", copy_options::recursive);
  finish(3, 3, 100);
  EXPECT_THAT(checkpoints(), SizeIs(2));
  for (const Machine machine : {0, 1}) {
    std::filesystem::remove_all(folder(machine));
    EXPECT_THAT(finish(3, 3, 100).intervals, IsEmpty());
  }
  EXPECT_EQ(finish(3, 3, 120).result.first_step, 80U);
}

// Or a process that slept in the middle of it could wake in a later epoch than its successor's.
TEST_F(Faults, AnEpochShowsOnEveryDiskThroughoutItsRecovery) {
  finish(2, 2, 40);
  const Epoch before = checkpoint::newest_epochs_in(disk, folder()).named;
  before_load = [&](Rank rank) {
    const checkpoint::StoredEpochs stored = checkpoint::newest_epochs_in(disk, folder(rank));
    EXPECT_GT(stored.named, before);
    EXPECT_EQ(stored.begun, before);
  };
  finish(2, 2, 40);
  EXPECT_THAT(files_in(scratch.path(), ".probe"), IsEmpty());
}

TEST_F(Faults, OneDiskAfterAnotherMayBeLost) {
  finish(7, 3, 110);
  for (const Machine machine : {0, 1, 2, 1, 0}) {
    std::filesystem::remove_all(folder(machine));
    const Outcome outcome = finish(7, 3, 110);
    EXPECT_EQ(outcome.result.first_step, 110U);
    EXPECT_EQ(outcome.notices, "");
  }
}

TEST_F(Faults, OneDiskAfterAnotherMayBeDamaged) {
  finish(4, 2, 110);
  for (const Machine machine : {0, 1, 0}) {
    spoil_all(machine);
    EXPECT_EQ(finish(4, 2, 110).result.first_step, 110U);
  }
  EXPECT_THAT(files_in(scratch.path(), ".damaged"), IsEmpty());
}

TEST_F(Faults, ADiskMayComeBackOld) {
  finish(6, 3, 40);
  std::filesystem::copy(folder(0), scratch.path() / "old", std::filesystem::copy_options::recursive);
  finish(6, 3, 140);
  std::filesystem::remove_all(folder(0));
  std::filesystem::rename(scratch.path() / "old", folder(0));
  EXPECT_EQ(finish(6, 3, 160).result.first_step, 140U);
  EXPECT_THAT(checkpoints(), SizeIs(2));
}

TEST_F(Faults, ACheckpointIsSavedWhileTheRecordLagsAndCarriesItsTail) {
  std::atomic<bool> stalled = true;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (!stalled || operation != "create" || path.stem().extension() != ".spikes") return;
    while (last_saved_step(disk, folder(2)) < 60) scheduler.sleep(std::chrono::milliseconds(1));
    throw DiskError("the record's disk fails");
  };
  EXPECT_EQ(run_all(6, 3, 75)[0].status, 3);
  stalled = false;
  EXPECT_THAT(files_in(scratch.path(), ".spikes"), IsEmpty());
  std::filesystem::remove_all(folder(1));
  EXPECT_GE(finish(4, 3, 100).result.first_step, 60U);
}

TEST_F(Faults, ADamagedNewestCheckpointFallsBackToTheOlder) {
  finish(3, 1, 50);
  spoil(checkpoints().back() / "part1.state");
  const Outcome outcome = finish(3, 1, 70);
  EXPECT_EQ(outcome.result.first_step, 40U);
  EXPECT_THAT(outcome.notices, HasSubstr("step 50 is lost: no disk holds an intact state of rank 1 of 3"));
  EXPECT_THAT(checkpoints(), SizeIs(2));
}

TEST_F(Faults, DamageFoundOnlyWhileLoadingFallsBackToo) {
  for (const Machine machines : {1, 2}) {
    folder_of = [machines](Machine machine) { return 10 * machines + machine; };
    finish(2, machines, 50);
    Path victim = checkpoints().back() / "part0.state";
    before_load = [&](Rank rank) {
      if (rank == 0 && !victim.empty()) flip_bit(std::exchange(victim, {}), checkpoint::body_offset);
    };
    const Outcome outcome = finish(2, machines, 70);
    EXPECT_THAT(outcome.starts, ElementsAre(machines == 1 ? 40 : 50));
    EXPECT_THAT(outcome.notices, HasSubstr("part0.state is damaged"));
  }
}

TEST_F(Faults, DamageFoundWhileCompactingIsMendedFromTheOtherKeeper) {
  policy.period = 1;
  finish(2, 2, 5);
  bool spoiled = false;
  after_interval = [&](Communicator& communicator, Step) {
    if (communicator.rank() != 0 || std::exchange(spoiled, true)) return;
    spoil(files_in(folder(), ".spikes").at(0));
  };
  EXPECT_THAT(finish(2, 2, 1000).notices, HasSubstr(".spikes is damaged"));
}

TEST_F(Faults, DamageToTheRecordDuringARunIsMendedBeforeItEnds) {
  for (const Machine machines : {1, 2}) {
    for (const bool removes : {false, true}) {
      folder_of = [=](Machine machine) { return 100 * removes + 10 * machines + machine; };
      bool is_due = false;
      after_interval = [&](Communicator& communicator, Step step) {
        if (communicator.rank() != 0 || step != 35 || !std::exchange(is_due, false)) return;
        const Path segment = files_in(folder(), ".spikes").at(0);
        removes ? void(std::filesystem::remove(segment)) : spoil(segment);
      };
      finish(2, machines, 25);
      is_due = true;
      EXPECT_THAT(finish(2, machines, 35).starts, ElementsAre(25, testing::Ge(removes ? 25 : 35)));
    }
  }
}

TEST_F(Faults, DamageToTheLastSegmentIsMendedBeforeTheRunEnds) {
  for (const Machine machines : {1, 2}) {
    for (const When when : {When::periodic, When::never}) {
      policy.when = when;
      folder_of = [=](Machine machine) {
        return 100 * static_cast<unsigned>(when) + 10 * machines + machine;
      };
      std::atomic<bool> is_due = true;
      before_disk = [&](std::string_view operation, const Path& path) {
        const bool is_last_mark =
            path.string().find(".ended") != std::string::npos && path.parent_path() == folder() / "record";
        if (operation != "create" || !is_last_mark || !is_due.exchange(false)) return;
        scheduler.sleep(std::chrono::milliseconds(50));  // so that a check beside the final save has passed
        spoil(files_in(folder(), ".spikes").back());
      };
      EXPECT_THAT(finish(2, machines, 50).notices, HasSubstr(".spikes is damaged"));
    }
  }
}

TEST_F(Faults, AnyDigitInAnyNameOnOneDiskMayChange) {
  policy.period = 100;
  int round = 0;
  folder_of = [&](Machine machine) { return 2 * round + machine; };
  for (const Machine victim : {0, 1}) {
    for (const std::string_view kind : {"saved", "steps", "step0"}) {
      for (std::size_t number = 0; number < (kind == "saved" ? 4 : 3); ++number, ++round) {
        finish(2, 2, 10);
        const Path parent = folder(victim) / (kind == "step0" ? "checkpoints" : "record");
        const std::vector<std::string> names = disk.list(parent);
        const std::string name =
            *std::ranges::find_if(names, [&](auto& each) { return each.starts_with(kind); });
        std::filesystem::rename(parent / name, parent / with_a_larger_number(name, number));
        if (round % 2 == 1 && kind == "saved")
          std::filesystem::resize_file(files_in(parent, ".ended").at(0), 0);
        EXPECT_EQ(finish(2, 2, 20).result.first_step, 10U) << name << ", number " << number;
        EXPECT_EQ(last_saved_step(disk, folder(victim)), 20U);
      }
    }
  }
}

TEST_F(Faults, ARecordStaysReadableWhileItsStepsAreSimulatedAgain) {
  policy.when = When::never;
  finish(4, 2, 50);
  const auto expect_record = [&] {
    for (const Machine machine : {0, 1})
      EXPECT_EQ(read_record(folder(machine)), simulate_plainly(model, 50).record);
  };
  std::filesystem::remove_all(folder(0));
  crash_at(20, 4, 2);
  expect_record();
  wants_stop = [](Rank, Step step) { return step == 20; };
  run_all(4, 2, 100);
  expect_record();
  EXPECT_THAT(finish(4, 2, 50).intervals, IsEmpty());
  EXPECT_EQ(finish(4, 2, 100).result.first_step, 25U);
}

TEST_F(Faults, WithMoreLostItSaysWhatAndKeepsNewerFilesUntilItIsPastThem) {
  do_without_witness();
  finish(4, 4, 100);
  std::filesystem::rename(folder(1), scratch.path() / "away1");
  std::filesystem::rename(folder(2), scratch.path() / "away2");
  std::filesystem::rename(folder(3), scratch.path() / "away3");
  wants_stop = [](Rank, Step step) { return step == 40; };
  const Outcome outcome = run_all(4, 4, 100)[0];
  EXPECT_THAT(outcome.notices, HasSubstr("rank 3 of 4; recomputing from the start"));
  EXPECT_EQ(last_saved_step(disk, folder()), 45U);
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, 100).record);  // what is intact stays readable

  take_in(disk, folder(3), scratch.path() / "away1");
  EXPECT_EQ(finish(4, 4, 120).result.first_step, 100U);
}

TEST_F(Faults, ALostRecordIsRecomputed) {
  finish(2, 1, 200);
  for (const char* series : {".spikes", ".copy"}) spoil(files_in(folder(), series).at(0));
  const Outcome outcome = finish(2, 1, 200);
  EXPECT_THAT(outcome.notices, HasSubstr("no disk holds the intact record after step 0"));
  EXPECT_EQ(outcome.result.first_step, 0U);
}

TEST_F(Faults, AFailureOfAnyDiskOperationStopsTheRunWithoutAFalseSave) {
  for (int failing = 1, status = 3; status != 0; failing += 3) {
    folder_of = [failing](Machine machine) { return 10 * failing + machine; };
    std::atomic<int> operations = 0;
    before_disk = [&](std::string_view, const Path&) {
      if (++operations == failing) throw DiskError("No space left on device");
    };
    Step reported = 0;
    status = 0;
    for (const Outcome& outcome : run_all(3, 2, 45)) {
      if (!outcome.saved.empty()) reported = std::max(reported, outcome.saved.back());
      if (operations < failing) continue;
      EXPECT_EQ(status = outcome.status, 3);
      EXPECT_THAT(outcome.error, HasSubstr("No space left"));
    }
    before_disk = [](std::string_view, const Path&) {};
    std::filesystem::remove_all(folder(failing % 2));
    EXPECT_GE(finish(3, 2, 45).result.first_step, reported);
  }
}

TEST_F(Faults, ACheckpointWhoseMarkFailsDoesNotShowAsSaved) {
  for (const std::string_view failing : {"write", "sync"}) {
    before_disk = [&](std::string_view operation, const Path& path) {
      if (operation == failing && path.filename().string().starts_with("saved40-"))
        throw DiskError("the disk fails");
    };
    std::filesystem::remove_all(folder());
    EXPECT_EQ(run_all(2, 1, 100)[0].error, "the disk fails");
    EXPECT_EQ(last_saved_step(disk, folder()), 20U);
  }
}

// As on a bad sector, or on NFS when another machine removes the mark meanwhile.
TEST_F(Faults, AMarkThatCannotBeReadCountsByItsName) {
  finish(4, 2, 50);
  for (const Machine machine : {0, 1}) {
    const Path mark = files_in(folder(machine), ".ended").at(0);
    std::filesystem::remove(mark);
    if (machine == 0) std::filesystem::create_directory(mark);      // reading fails
    if (machine == 1) std::filesystem::create_symlink(mark, mark);  // opening fails
  }
  const Outcome outcome = finish(4, 2, 70);
  EXPECT_EQ(outcome.result.first_step, 50U);
  EXPECT_EQ(outcome.result.recoveries, 0U);
}

// As for a paused process in whose place another has recovered, in a shared folder.
TEST_F(Faults, AFileThatALaterEpochRemovedEndsOnlyTheEpoch) {
  std::atomic<bool> is_due = true;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "rename" || path.string().find(".state") == std::string::npos) return;
    if (!is_due.exchange(false)) return;
    const Epoch later = checkpoint::CheckpointId::parse(path.parent_path().filename().string())->epoch + 1;
    std::ofstream(folder() / "checkpoints" / checkpoint::FolderProbe{later, 0}.name()).flush();
    for (const Path& file : files_in(path.parent_path(), ".tmp")) std::filesystem::remove(file);
  };
  EXPECT_EQ(finish(1, 1, 50).result.recoveries, 1U);
}

TEST_F(Faults, SegmentsThatALaterEpochRemovedAreNotCalledDamaged) {
  std::atomic<bool> is_due = true;
  before_disk = [&](std::string_view operation, const Path& path) {
    const auto segment = checkpoint::SegmentId::parse(path.stem().string());
    if (operation != "rename" || !segment || segment->range.after == 0 || !is_due.exchange(false)) return;
    std::ofstream(folder() / "checkpoints" / checkpoint::FolderProbe{segment->epoch + 1, 0}.name()).flush();
    for (const std::string& name : disk.list(path.parent_path())) {
      if (name.ends_with(".spikes")) disk.remove(path.parent_path() / name);
    }
  };
  const Outcome outcome = finish(1, 1, 100);
  EXPECT_EQ(outcome.result.recoveries, 1U);
  EXPECT_THAT(outcome.notices, testing::Not(HasSubstr("is damaged")));
}

TEST_F(Faults, APartThatALaterEpochRemovedDuringARecoveryIsNotCalledDamaged) {
  finish(2, 1, 50);
  const Path newest = checkpoints().back();
  std::atomic<bool> is_due = true;
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "sync_folder" || path != newest || !is_due.exchange(false)) return;
    std::ofstream(folder() / "checkpoints" / checkpoint::FolderProbe{Epoch{1} << 62, 0}.name()).flush();
    for (const Path& file : files_in(newest, ".state")) disk.remove(file);
  };
  const Outcome outcome = finish(1, 1, 100);
  EXPECT_FALSE(is_due);
  EXPECT_THAT(outcome.notices, testing::Not(HasSubstr("is damaged")));
}

TEST_F(Faults, AnotherModelIsRefused) {
  finish(4, 2, 50);
  model.seed = 2;
  expect_refusal(100, "another model");
}

TEST_F(Faults, AnEndBeforeTheSavedStepIsRefused) {
  finish(4, 2, 50);
  expect_refusal(45, "saved up to step 50");
}

TEST_F(Faults, AnEndBeforeThatOfARunWithoutCheckpointsIsRefused) {
  policy.when = When::never;
  finish(4, 2, 50);
  expect_refusal(45, "saved up to step 50");
}

TEST_F(Faults, ALaterFormatIsRefused) {
  finish(4, 2, 50);
  Bytes prefix;
  ByteWriter output(prefix);
  output.raw(text_bytes("spikemux"));
  output.put(checkpoint::format_version + 1);
  output.put(checkpoint::FileKind::part);
  output.put(checksum(prefix));
  std::fstream(checkpoints(1).back() / "part3.state", std::ios::in | std::ios::out | std::ios::binary)
      .write(reinterpret_cast<const char*>(prefix.data()), static_cast<std::streamsize>(prefix.size()));
  expect_refusal(100, "format version " + std::to_string(checkpoint::format_version + 1));
}

}  // namespace
}  // namespace spikemux::test
