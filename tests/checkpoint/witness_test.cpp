// Only the checkpoint that the witness names, or a descendant of it, goes on unasked.
#include <thread>

#include "checkpoint/toy_run.hpp"
#include "checkpoint/witness/witness_record.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using checkpoint::WitnessRecord;
using testing::AllOf;
using testing::HasSubstr;

/// A folder's witness, with a hook around each swap.
class HookedWitness final : public Witness {
 public:
  using Swap = std::function<std::optional<std::string>()>;
  using Hook = std::function<std::optional<std::string>(const WitnessRecord&, const Swap&)>;

  HookedWitness(const Path& folder, std::uint64_t key, const Hook& hook)
      : folder_(folder), key_(key), hook_(hook) {}

  std::optional<Entry> read() override { return open_folder_witness(folder_, key_)->read(); }
  std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) override {
    return hook_(WitnessRecord::from_bytes(content, key_).value(),
                 [folder = folder_, key = key_, from, bytes = Bytes(content.begin(), content.end())] {
                   return open_folder_witness(folder, key)->swap(from, bytes);
                 });
  }

 private:
  Path folder_;
  std::uint64_t key_;
  const Hook& hook_;
};

class Witnessed : public ToyRun {
 protected:
  using Swap = HookedWitness::Swap;

  Witnessed() {
    id = 7;
    fs::create_directory(home);
    witness = {.candidates = {scratch.path() / "missing", home},
               .open = [this](const std::string& address, std::uint64_t key) {
                 return std::make_unique<HookedWitness>(address, key, around_swap);
               }};
  }

  /// Of the machines' folders, as the folders from `first` on.
  void take_images(Machine machines, unsigned first) const {
    for (Machine each = 0; each < machines; ++each)
      fs::copy(folder(each), scratch.path() / std::to_string(first + each), fs::copy_options::recursive);
  }
  void use_folders_from(unsigned first) {
    folder_of = [first](Machine machine) { return first + machine; };
  }

  void expect_refusal(Machine machines, const testing::Matcher<std::string>& reason) {
    const std::vector<Path> before = files_in(scratch.path(), ".state");
    for (const Outcome& outcome : run_all(machines, machines, 200)) {
      EXPECT_EQ(outcome.status, 2);
      EXPECT_THAT(outcome.error, reason);
      EXPECT_THAT(outcome.saved, testing::IsEmpty());
    }
    EXPECT_EQ(files_in(scratch.path(), ".state"), before);
  }

  WitnessRecord record(const Path& place) const {
    return WitnessRecord::from_bytes(open_folder_witness(place, id)->read().value().content, id).value();
  }
  void let_another_command_claim() const {
    const auto store = open_folder_witness(home, id);
    WitnessRecord other = record(home);
    other.claim += 2;
    other.place = "another place";
    ASSERT_TRUE(store->swap(store->read().value().version, other.to_bytes()));
  }
  static void empty(const Path& place) {
    fs::remove_all(place);
    fs::create_directory(place);
  }

  Path home = scratch.path() / "home";
  HookedWitness::Hook around_swap = [](const WitnessRecord&, const Swap& swap) { return swap(); };
};

TEST_F(Witnessed, SeveralDisksTakeTheFirstSharedFolderOnce) {
  EXPECT_THAT(finish(2, 2, 40).about_witness, HasSubstr("witness is " + home.string()));
  EXPECT_EQ(stored_steps(disk, folder(1)).witness, (WitnessName{home.string(), id}));
  witness.candidates = {scratch.path()};
  EXPECT_EQ(finish(2, 2, 60).about_witness, "");
  EXPECT_EQ(record(home).saved.step, 60U);
  EXPECT_EQ(disk.list(home).size(), 1U);
}

TEST_F(Witnessed, OneDiskNeedsOneOnlyIfItIsRequired) {
  folder_of = [](Machine) { return 0; };
  EXPECT_EQ(finish(2, 2, 40).about_witness, "");
  EXPECT_TRUE(fs::is_empty(home));
  witness.is_required = true;
  EXPECT_THAT(finish(2, 2, 60).about_witness, HasSubstr(home.string()));
  EXPECT_FALSE(fs::is_empty(home));
}

TEST_F(Witnessed, OldDisksGoOnOnlyIfTheUserGivesTheStepsUp) {
  finish(2, 2, 40);
  take_images(2, 10);
  finish(2, 2, 100);
  use_folders_from(10);
  witness.accepts_missing_disks = witness.accepts_new_witness = true;
  for (const Machine machines : {1, 2})
    expect_refusal(machines, AllOf(HasSubstr("saved up to step 100"), HasSubstr("gives up 60 steps")));
  accepts_lost_steps = true;
  EXPECT_EQ(finish(2, 2, 60).result.first_step, 40U);
  EXPECT_EQ(record(home).saved.step, 60U);
}

TEST_F(Witnessed, DisksThatAreEmptyOrHaveLostTheirMarksFindIt) {
  finish(2, 2, 40);
  take_images(2, 10);
  finish(2, 2, 100);
  use_folders_from(20);
  expect_refusal(2, HasSubstr("gives up 100 steps"));
  use_folders_from(10);
  witness.candidates.clear();
  fs::remove(files_in(folder(), ".ended").at(0));
  expect_refusal(1, HasSubstr("gives up 60 steps"));
}

TEST_F(Witnessed, ADiskFromBeforeTheRunHadOneFindsItToo) {
  finish(1, 1, 40);
  take_images(1, 10);
  finish(3, 3, 100);
  use_folders_from(10);
  expect_refusal(1, HasSubstr("gives up 60 steps"));
}

TEST_F(Witnessed, AsManyStepsOfAnotherHistoryAreNoDescendant) {
  finish(2, 2, 40);
  take_images(2, 10);
  const Scratch earlier;
  fs::copy(home, earlier.path(), fs::copy_options::recursive);
  finish(2, 2, 100);  // The witness forgets this side.
  fs::remove_all(home);
  fs::copy(earlier.path(), home, fs::copy_options::recursive);
  use_folders_from(10);
  model.disturbed_from = 41;
  finish(2, 2, 60);
  use_folders_from(0);
  model.disturbed_from = max_step;
  expect_refusal(2, HasSubstr("step 60 with other changes"));
}

TEST_F(Witnessed, ASaveIsMarkedOnlyAfterItsSwapAndRemovesNothingBefore) {
  int saves = 0;
  around_swap = [&](const WitnessRecord& wanted, const Swap& swap) {
    if (const Step step = wanted.saved.step; step > 40 && step > record(home).saved.step) {
      ++saves;
      for (const Machine machine : {0, 1}) {
        EXPECT_EQ(last_saved_step(disk, folder(machine)), step - 20);
        EXPECT_EQ(files_in(folder(machine), ".state").size(), 6U);
      }
    }
    return swap();
  };
  finish(2, 2, 100);
  EXPECT_EQ(saves, 3);
}

TEST_F(Witnessed, AnyAnswerMayBeLostOrLate) {
  int swaps = 0;
  Swap late;
  around_swap = [&](const WitnessRecord&, const Swap& swap) -> std::optional<std::string> {
    if (late) std::exchange(late, {})();
    switch (++swaps % 5) {
      case 1:
        swap();
        throw WitnessAway("its answer is lost");
      case 2:
        late = swap;
        throw WitnessAway("the request is on its way");
      case 4:
        swap();
        return {};  // as after a repeated request
      default:
        return swap();
    }
  };
  EXPECT_EQ(finish(2, 2, 100).result.recoveries, 0U);
  EXPECT_EQ(finish(2, 2, 120).result.first_step, 100U);
  EXPECT_EQ(record(home).saved.step, 120U);
}

TEST_F(Witnessed, WhileItIsAwayTheRunWaitsAndSaysWhy) {
  std::atomic<bool> is_back = false;
  around_swap = [&](const WitnessRecord& wanted, const Swap& swap) {
    if (wanted.saved.step < 40 || is_back) return swap();
    scheduler.skip(std::chrono::milliseconds(300));
    throw WitnessAway("no quorum");
  };
  std::vector<std::string> told;
  on_witness_away = [&](const std::string& why) {
    EXPECT_EQ(last_saved_step(disk, folder()), 20U);
    told.push_back(why);
    is_back = true;
  };
  finish(2, 2, 60);
  EXPECT_THAT(told, testing::ElementsAre("no quorum", ""));
}

TEST_F(Witnessed, ASwapWhoseOutcomeStaysUnknownLosesNothing) {
  for (const bool takes_effect : {false, true}) {
    use_folders_from(takes_effect ? 10 : 0);
    ++id;
    progress_timeout = std::chrono::seconds(2);
    around_swap = [&](const WitnessRecord& wanted, const Swap& swap) {
      if (wanted.saved.step < 60) return swap();
      if (takes_effect) swap();
      throw WitnessAway("no answer");
    };
    for (const Outcome& outcome : run_all(2, 2, 100)) {
      EXPECT_EQ(outcome.status, 3);
      EXPECT_THAT(outcome.error, AllOf(HasSubstr("waited for its witness"), HasSubstr("no answer")));
      EXPECT_THAT(outcome.saved, testing::Each(testing::Lt(60U)));
    }
    progress_timeout = CommunicatorOptions().progress_timeout;
    around_swap = [](const WitnessRecord&, const Swap& swap) { return swap(); };
    fs::remove_all(folder(0));
    EXPECT_EQ(finish(2, 2, 100).result.first_step, 60U);
  }
}

TEST_F(Witnessed, ACallIsPassedByASaveThatNoMarkTells) {
  finish(2, 2, 40);
  around_swap = [](const WitnessRecord& wanted, const Swap& swap) {
    auto version = swap();
    if (wanted.saved.step == 60) throw Fault("killed");
    return version;
  };
  EXPECT_EQ(run_all(2, 2, 60)[0].error, "killed");
  around_swap = [](const WitnessRecord&, const Swap& swap) { return swap(); };
  EXPECT_THAT(run_all(2, 2, 40)[0].error,
              HasSubstr("saved up to step 60, as its witness says, and cannot end"));
  EXPECT_EQ(finish(2, 2, 80).result.first_step, 60U);
}

TEST_F(Witnessed, ALoserReportsNothingMoreAndCannotWinTheRunBack) {
  for (const bool recovers : {false, true}) {
    use_folders_from(recovers ? 10 : 0);
    ++id;
    finish(2, 2, 20);
    after_interval = [&](Communicator& communicator, Step step) {
      if (communicator.rank() != 0 || step != 25) return;
      let_another_command_claim();
      if (recovers) communicator.end_epoch();
    };
    for (const Outcome& outcome : run_all(2, 2, 100)) {
      EXPECT_EQ(outcome.status, 3);
      EXPECT_THAT(outcome.error, HasSubstr("gone on without these processes, in another place"));
      EXPECT_THAT(outcome.saved, testing::ElementsAre(20));
    }
    EXPECT_EQ(record(home).place, "another place");
    after_interval = [](Communicator&, Step) {};
  }
}

TEST_F(Witnessed, ARecoveryKnowsAClaimWhoseAnswerNeverCame) {
  Communicator* first = nullptr;
  before_run = [&](Communicator& communicator) {
    if (communicator.rank() == 0) first = &communicator;
  };
  int swaps = 0;
  around_swap = [&](const WitnessRecord&, const Swap& swap) {
    auto version = swap();
    if (++swaps > 2) return version;
    first->end_epoch();
    throw WitnessAway("no answer");
  };
  finish(2, 2, 40);
}

TEST_F(Witnessed, AnEpochIsLaterThanAnyThatItKnows) {
  finish(2, 2, 40);
  const auto store = open_folder_witness(home, id);
  WitnessRecord later = record(home);
  later.epoch += Epoch{1} << 40;
  store->swap(store->read().value().version, later.to_bytes());
  finish(2, 2, 60);
  EXPECT_GT(stored_steps(disk, folder()).epoch, later.epoch);
}

TEST_F(Witnessed, ALostOneIsNeverMadeAgainUnasked) {
  finish(3, 3, 40);
  empty(home);
  accepts_lost_steps = true;
  expect_refusal(3, AllOf(HasSubstr("--new-witness"), testing::Not(HasSubstr("--accept-missing-disks"))));
  accepts_lost_steps = false;
  expect_refusal(2, HasSubstr("--new-witness; if the run has not gone further"));
  witness.accepts_new_witness = true;
  expect_refusal(2, HasSubstr("only 2 of the run's 3 disks"));
  EXPECT_TRUE(fs::is_empty(home));
  EXPECT_EQ(finish(3, 3, 60).result.first_step, 40U);
  EXPECT_EQ(record(home).saved.step, 60U);
}

TEST_F(Witnessed, OneThatWasPutBackVouchesForNoMissingDisk) {
  finish(3, 3, 40);
  const Scratch earlier;
  fs::copy(home, earlier.path(), fs::copy_options::recursive);
  finish(3, 3, 60);
  fs::remove_all(home);
  fs::copy(earlier.path(), home, fs::copy_options::recursive);
  expect_refusal(2, HasSubstr("--accept-missing-disks"));
  finish(3, 3, 80);
  EXPECT_EQ(finish(2, 2, 100).result.first_step, 80U);
}

TEST_F(Witnessed, OneThatHasMovedLeadsOldDisksToItsSuccessor) {
  finish(2, 2, 40);
  take_images(2, 10);
  const Path other = scratch.path() / "other";
  witness.address = other.string();
  expect_refusal(2, HasSubstr("cannot be the run's witness"));
  fs::create_directory(other);
  finish(2, 2, 100);
  use_folders_from(10);
  for (const Path& address : {Path(), home, other}) {
    witness.address = address.string();
    expect_refusal(2, HasSubstr("gives up 60 steps"));
  }

  use_folders_from(0);
  witness.address = home.string();
  finish(2, 2, 120);
  EXPECT_EQ(stored_steps(disk, folder()).witness.value().address, home.string());
  fs::rename(home, scratch.path() / "renamed");
  fs::create_directory(home);
  witness.address = (scratch.path() / "renamed").string();
  expect_refusal(1, HasSubstr("--accept-missing-disks"));  // It may be an old copy.
  finish(2, 2, 120);
  EXPECT_EQ(finish(1, 1, 140).result.first_step, 120U);
}

TEST_F(Witnessed, AMoveClosesACopyInItsNewPlace) {
  finish(2, 2, 40);
  take_images(2, 10);
  witness.address = (scratch.path() / "copy").string();
  fs::copy(home, witness.address, fs::copy_options::recursive);
  finish(2, 2, 100);
  fs::remove_all(home);
  use_folders_from(10);
  expect_refusal(2, HasSubstr("gives up 60 steps"));
}

TEST_F(Witnessed, AnOldPlaceThatReturnsYieldsToItsMirror) {
  finish(2, 2, 40);
  take_images(2, 10);
  witness.address = (scratch.path() / "mirror").string();
  fs::copy(home, witness.address, fs::copy_options::recursive);
  fs::rename(home, scratch.path() / "unmounted");
  finish(2, 2, 100);
  fs::rename(scratch.path() / "unmounted", home);
  use_folders_from(10);
  expect_refusal(1, HasSubstr("gives up 60 steps"));
}

TEST_F(Witnessed, AMoveThatBrokeOffLeavesNoSecondWitness) {
  finish(2, 2, 40);
  take_images(2, 10);
  const Path abandoned = scratch.path() / "abandoned";
  const Path third = scratch.path() / "third";
  for (const Path& each : {abandoned, third}) fs::create_directory(each);
  around_swap = [](const WitnessRecord& wanted, const Swap& swap) {
    if (wanted.moved_to) throw Fault("killed");
    return swap();
  };
  witness.address = abandoned.string();
  EXPECT_EQ(run_all(2, 2, 100)[0].error, "killed");
  around_swap = [](const WitnessRecord&, const Swap& swap) { return swap(); };
  witness.address = third.string();
  finish(2, 2, 100);
  use_folders_from(10);
  witness.address = abandoned.string();
  expect_refusal(2, HasSubstr("gives up 60 steps"));
}

TEST_F(Witnessed, AnotherNameOfItsFolderOutlastsACrashAtAnySwap) {
  finish(2, 2, 40);
  for (int crash = 1; crash <= 3; ++crash) {
    witness.address = (scratch.path() / ("link" + std::to_string(crash))).string();
    fs::create_directory_symlink(home, witness.address);
    around_swap = [left = crash](const WitnessRecord&, const Swap& swap) mutable {
      auto version = swap();
      if (--left == 0) throw Fault("killed");
      return version;
    };
    EXPECT_EQ(run_all(2, 2, 40)[0].error, "killed");
    around_swap = [](const WitnessRecord&, const Swap& swap) { return swap(); };
    EXPECT_EQ(finish(2, 2, 40).result.first_step, 40U);
  }
}

TEST_F(Witnessed, ARecordInANewPlaceOrForNewMachinesMustBeSharedToo) {
  finish(2, 2, 40);
  fs::rename(home, folder(1) / "copy");
  witness.address = (folder(1) / "copy").string();
  expect_refusal(2, HasSubstr("cannot be the run's witness"));

  use_folders_from(10);
  ++id;
  fs::create_directories(folder(1));
  witness.address = folder(1).string();
  finish(1, 1, 40);
  expect_refusal(2, HasSubstr("cannot be the run's witness"));
}

TEST_F(Witnessed, AStartThatWaitsForItSaysHowToReplaceIt) {
  finish(2, 2, 40);
  struct Gone final : Witness {
    std::optional<Entry> read() override { throw WitnessAway("refused"); }
    std::optional<std::string> swap(const std::optional<std::string>& /*from*/,
                                    ByteView /*content*/) override {
      throw WitnessAway("refused");
    }
  };
  witness.open = [&](const std::string& address, std::uint64_t key) {
    return address == home ? std::make_unique<Gone>() : open_folder_witness(address, key);
  };
  progress_timeout = std::chrono::seconds(2);
  EXPECT_THAT(run_all(2, 2, 60)[0].error, HasSubstr("give another as --witness, with --new-witness"));
  progress_timeout = CommunicatorOptions().progress_timeout;
  witness.address = scratch.path().string();
  witness.accepts_new_witness = true;
  EXPECT_EQ(finish(2, 2, 60).result.first_step, 40U);
}

TEST_F(Witnessed, OtherMachinesWatchItForLongerThanTheirTimeout) {
  before_disk = [](std::string_view, const Path& path) {
    if (path.filename().string().starts_with("saved60")) throw Fault("killed");
  };
  run_all(2, 2, 100);
  before_disk = [](std::string_view, const Path&) {};
  names = {"other0", "other1"};
  progress_timeout = std::chrono::seconds(8);
  EXPECT_GE(finish(2, 2, 100).result.first_step, 60U);
}

TEST_F(Witnessed, ALateClaimOfADeadCommandStopsNoStart) {
  finish(2, 2, 40);
  bool has_landed = false;
  around_swap = [&](const WitnessRecord&, const Swap& swap) {
    if (!std::exchange(has_landed, true)) let_another_command_claim();
    return swap();
  };
  EXPECT_EQ(finish(2, 2, 60).result.first_step, 40U);
}

TEST_F(Witnessed, WithoutOneAStartThatLacksAnyDiskNeedsTheUsersWord) {
  witness.candidates = {folder(0)};
  EXPECT_THAT(finish(3, 3, 40).about_witness, HasSubstr("has no witness"));
  take_images(3, 10);
  finish(3, 3, 60);
  expect_refusal(2, HasSubstr("only 2 of the run's 3 disks"));
  take_images(1, 42);
  for (const unsigned old_empty_or_twin : {12, 22, 42}) {
    folder_of = [=](Machine machine) { return machine == 2 ? old_empty_or_twin : machine; };
    expect_refusal(3, HasSubstr("only 2 of the run's 3 disks"));
  }
  witness.accepts_missing_disks = true;
  folder_of = [](Machine machine) { return machine == 0 ? 0 : 30 + machine; };
  expect_refusal(1, HasSubstr("--accept-lost-steps"));
  use_folders_from(0);
  EXPECT_EQ(finish(2, 2, 80).result.first_step, 60U);
  witness.is_required = true;
  expect_refusal(2, HasSubstr("--evict-after needs a witness"));
}

TEST_F(Witnessed, WithoutOneNoLostMarkHidesAMissingDisk) {
  witness.candidates.clear();
  finish(2, 2, 40);
  const Path unfinished = folder() / "checkpoints/step0000000060-parts2-epoch1";  // as after a crash
  fs::create_directory(unfinished);
  const std::vector<Path> marks = files_in(scratch.path(), ".ended");
  for (const auto harm :
       {+[](const Path& mark) { spoil(mark); }, +[](const Path& mark) { fs::remove(mark); }}) {
    for (const Path& mark : marks) harm(mark);
    expect_refusal(1, HasSubstr("some of the run's disks are missing"));
  }
  fs::remove(unfinished);
  EXPECT_EQ(finish(2, 2, 60).result.first_step, 40U);
}

TEST_F(Witnessed, WithoutOneNoCrashMakesADiskLookOld) {
  witness.candidates.clear();
  finish(2, 2, 40);
  // Only the first disk gets the marks of two starts, and then of a save.
  for (const std::string mark : {"saved40", "saved40", "saved60"}) {
    before_disk = [&](std::string_view, const Path& path) {
      if (!path.filename().string().starts_with(mark) || path.extension() != ".tmp") return;
      if (path.parent_path().parent_path() != folder(1)) return;
      // The names differ if one disk has collected more of the record.
      const std::string own = path.stem();
      const auto is_same_mark = [&](const std::string& name) {
        return name.starts_with(mark) && name.ends_with(own.substr(own.find("-recoveries")));
      };
      const auto is_marked = [&] {
        return std::ranges::any_of(make_system_disk()->list(folder(0) / "record"), is_same_mark);
      };
      while (!is_marked()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      throw Fault("killed");
    };
    EXPECT_THAT(run_all(2, 2, 100)[1].error, HasSubstr("killed"));
  }
  before_disk = [](std::string_view, const Path&) {};
  EXPECT_GE(finish(2, 2, 100).result.first_step, 60U);
}

}  // namespace
}  // namespace spikemux::test
