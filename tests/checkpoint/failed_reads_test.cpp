// A read that fails says nothing about its file.
#include "checkpoint/stored_runs.hpp"
#include "spikemux/stored_checkpoint.hpp"
#include "support/sanitizer.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

[[noreturn]] void fail_on(const Path& path) { throw BrokenFile("cannot read " + path.string()); }

class EachFailedRead : public StoredRuns {
 protected:
  /// From the stored folders each time, lets so many reads of `attempt` fail from the nth on, for every n.
  /// Then the disk works again for `check`.
  void sweep(int failures, const std::function<void()>& attempt, const std::function<void()>& check) {
    back_up();
    disk.counts_reads = true;
    std::atomic<int> reads = 0;
    for (int nth = 0; nth <= reads && !HasFailure(); nth += is_sanitized ? 7 : 1) {
      SCOPED_TRACE(testing::Message() << failures << " from read " << nth);
      put_back();
      reads = 0;
      disk.before_read = [&](const Path& path) {
        if (const int own = reads++; own >= nth && own - nth < failures) fail_on(path);
      };
      attempt();
      disk.before_read = [](const Path&) {};
      check();
    }
    put_back();
  }

  void sweep_resumes(int failures) {
    const auto attempt = [&] {
      for (const Outcome& outcome : run_all(1, 1, 80)) {
        EXPECT_THAT(outcome.starts, testing::Each(80U));
        if (outcome.status == 0) continue;
        EXPECT_EQ(outcome.status, 3) << outcome.error;
        EXPECT_THAT(outcome.error, HasSubstr("cannot read"));
      }
    };
    const std::vector<Path> states = files_in(folder(), ".state");
    sweep(failures, attempt, [&] {
      EXPECT_THAT(files_in(scratch.path(), ".damaged"), IsEmpty());
      // Of a checkpoint that was stored anew, the older files are needless.
      if (!model.replays) {
        EXPECT_THAT(files_in(folder(), ".state"), testing::IsSupersetOf(states));
      }
      EXPECT_EQ(finish(1, 1, 80).result.first_step, 80U);
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, EachFailedRead, kinds_of_runs, name_of_kind);

TEST_P(EachFailedRead, CostsNoSavedStepOnOneDisk) {
  store(1, 1);
  for (const int failures : {1, 4, 1000}) sweep_resumes(failures);
}

TEST_P(EachFailedRead, IsNotTakenForDamageByAReader) {
  store(2, 1);
  const std::vector<Spike> record = read_record(folder());
  const auto attempt = [&] {
    try {
      RecordReader reader(disk, folder());
      EXPECT_TRUE(read_rest(reader) == record);
      if (policy.when == When::never) return;
      const StoredCheckpoint stored = open_checkpoint(disk, folder());
      EXPECT_EQ(stored.step, 80U);
      Bytes item;
      stored.items->read(0, item);
      EXPECT_EQ(origin_in(disk, folder()).step, 80U);
    } catch (const DiskError&) {  // and no other kind
    }
  };
  for (const int failures : {1, 4}) sweep(failures, attempt, [] {});
}

TEST_P(EachFailedRead, LeavesNothingOutOfAFolderThatCountsAsTakenIn) {
  store(3, 3);
  const auto attempt = [&] {
    try {
      take_in(disk, folder(2), folder(0));
    } catch (const DiskError&) {
      take_in(disk, folder(2), folder(0));
    }
  };
  sweep(1, attempt, [&] {
    for (const char* extension : {".state", ".spikes", ".summary"}) {
      for (const Path& file : files_in(folder(0), extension))
        EXPECT_TRUE(fs::exists(folder(2) / file.lexically_relative(folder(0)))) << file;
    }
  });
}

class FailedReads : public ToyRun {
 protected:
  static bool is_segment(const Path& path) { return path.native().find(".spikes") != std::string::npos; }
};

TEST_F(FailedReads, OnAllDisksAtOnceStopALiveRunWithAllItsSteps) {
  accepts_lost_steps = true;  // which is about what the start finds
  for (const Machine machines : {1, 3}) {
    fs::remove_all(scratch.path());
    std::atomic<bool> fails = false;
    after_interval = [&](Communicator&, Step step) {
      if (step == 80) fails = true;
    };
    disk.before_read = [&](const Path& path) {
      if (fails && is_segment(path)) fail_on(path);
    };
    for (const Outcome& outcome : run_all(machines, machines, 80)) {
      EXPECT_EQ(outcome.status, 3);
      EXPECT_THAT(outcome.starts, testing::ElementsAre(0));
    }
    disk.before_read = [](const Path&) {};
    EXPECT_GE(finish(machines, machines, 80).result.first_step, 40U);
  }
}

TEST_F(FailedReads, ThatLastCostStepsOnlyIfTheUserAcceptsThat) {
  finish(1, 1, 60);
  const Path part = checkpoints().back() / "part0.state";
  disk.is_broken = [&](const Path& path) { return path == part; };
  const Outcome refused = run_all(1, 1, 100)[0];
  EXPECT_EQ(refused.status, 3);
  EXPECT_THAT(refused.error, HasSubstr(part.string()));
  EXPECT_THAT(refused.error, HasSubstr("--accept-lost-steps to recompute from step 40"));
  accepts_lost_steps = true;
  EXPECT_EQ(finish(1, 1, 100).result.first_step, 40U);
}

TEST_F(FailedReads, OfALinkThatIsBeingSentCostOnlyAcceptedSteps) {
  model.replays = model.has_slices = true;
  policy = {When::periodic, 20, CheckpointPolicy::Replayable::replayed, 0, 4};
  accepts_lost_steps = disk.counts_reads = true;
  for (const char* name : {"part0.state", "copy1.state"}) {
    std::atomic<int> reads = 0;
    for (int nth = 0; nth <= reads && !HasFailure(); ++nth) {
      SCOPED_TRACE(testing::Message() << name << " from read " << nth);
      for (const Machine machine : {0, 1}) fs::remove_all(folder(machine));
      finish(2, 2, 40);
      fs::remove_all(folder(1));
      const Path link = files_in(folder() / "checkpoints/slices", ".state").front().parent_path();
      const Path bad = folder() / "bad";  // A mended file has the same name, but is good.
      fs::create_hard_link(link / name, bad);
      reads = 0;
      disk.before_read = [&](const Path& path) {
        if (std::error_code gone; fs::equivalent(path, bad, gone) && reads++ >= nth) fail_on(path);
      };
      for (const Outcome& outcome : run_all(2, 2, 60)) EXPECT_EQ(outcome.status, 0) << outcome.error;
      disk.before_read = [](const Path&) {};
      EXPECT_EQ(finish(2, 2, 60).result.first_step, 60U);
    }
  }
}

TEST_F(FailedReads, OfAnEarlierReleaseHaveSetAsideSegmentsThatCountAgain) {
  finish(1, 1, 60);
  for (const char* extension : {".spikes", ".copy"}) {
    for (const Path& file : files_in(folder(), extension)) fs::rename(file, Path(file) += ".damaged");
  }
  spoil(files_in(folder(), ".damaged").front());
  take_in(disk, folder(1), folder());
  for (const unsigned number : {0, 1}) {
    folder_of = [number](Machine) { return number; };
    EXPECT_EQ(finish(1, 1, 100).result.first_step, 60U);
    EXPECT_THAT(files_in(folder(), ".damaged"), IsEmpty());
  }
}

}  // namespace
}  // namespace spikemux::test
