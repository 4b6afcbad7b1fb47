// A crash leaves segments of steps that were never saved, and a host may compute those otherwise next time.
#include <fmt/format.h>

#include <thread>

#include "checkpoint/files/names.hpp"
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;

class UnsavedSegment : public ToyRun, public testing::WithParamInterface<Machine> {
 protected:
  UnsavedSegment() { do_without_witness(); }

  Machine machines() const { return GetParam(); }
  Outcome finish_at(Step step) { return finish(machines(), machines(), step); }

  /// The run is saved at step 40, and has segments up to 60. From there on the host behaves otherwise.
  void leave_unsaved_segments() {
    finish_at(40);
    for (Machine each = 0; each < machines(); ++each)
      fs::copy(folder(each), saved(each), fs::copy_options::recursive);
    finish_at(60);
    for (Machine each = 0; each < machines(); ++each) {
      for (const Path& file : segments(each))
        fs::copy(file, saved(each) / "record", fs::copy_options::skip_existing);
      fs::remove_all(folder(each));
      fs::rename(saved(each), folder(each));
    }
    model.disturbed_from = 41;
  }

  /// That of step 50.
  void crash_with_steps_only_in_the_checkpoint(Step last_step) {
    const auto step_of = [](const Path& parts) {
      return checkpoint::CheckpointId::parse(parts.filename().string())
          .value_or(checkpoint::CheckpointId{})
          .step;
    };
    const auto has_checkpoint = [&] {
      return std::ranges::any_of(checkpoints(), [&](const Path& parts) {
        return step_of(parts) == 50 && std::ranges::count_if(disk.list(parts), [](const std::string& name) {
                                         return name.ends_with(".state");
                                       }) == machines();
      });
    };
    before_disk = [&](std::string_view operation, const Path& path) {
      // The run does not wait for its record, so later checkpoints are held too.
      const bool is_held =
          path.filename().string().starts_with("steps0000000041") || step_of(path.parent_path()) > 50;
      if (operation != "create" || !is_held) return;
      while (!has_checkpoint()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      throw Error("killed");
    };
    ASSERT_EQ(run_all(machines(), machines(), last_step)[0].status, 1);
    before_disk = [](std::string_view, const Path&) {};
  }

  /// Of both series.
  std::vector<Path> segments(Machine machine) const {
    std::vector<Path> files = files_in(folder(machine) / "record", ".spikes");
    std::ranges::copy(files_in(folder(machine) / "record", ".copy"), std::back_inserter(files));
    return files;
  }

  /// Of the first machine. Other files may come and go meanwhile.
  std::vector<checkpoint::SegmentId> segments_that_end_at(Step step) const {
    auto ids = checkpoint::parse_all<checkpoint::SegmentId>(disk.list(folder() / "record"));
    std::erase_if(ids, [&](const checkpoint::SegmentId& id) { return id.range.last != step; });
    return ids;
  }

  void lose_the_segment_that_ends_at(Step step) {
    const std::vector<checkpoint::SegmentId> ids = segments_that_end_at(step);
    ASSERT_EQ(ids.size(), 1U);
    ASSERT_TRUE(fs::remove(folder() / "record" / ids[0].name()));
  }

  void lose_all_that_end_at(Step step) {
    for (Machine each = 0; each < machines(); ++each) {
      for (const Path& file : segments(each)) {
        if (file.filename().string().find(fmt::format("-{:010}-", step)) != std::string::npos)
          fs::remove(file);
      }
    }
  }

  /// Once, and when the first machine has that segment.
  void lose_after(Step interval_end, Step segment_end) {
    after_interval = [=, this](Communicator& communicator, Step step) {
      if (step != interval_end || communicator.rank() != 0 || std::exchange(has_lost_, true)) return;
      while (segments_that_end_at(segment_end).empty())
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      lose_the_segment_that_ends_at(segment_end);
    };
  }

 private:
  bool has_lost_ = false;

  Path saved(Machine machine) const { return folder(machine) += "-saved"; }
};

TEST_P(UnsavedSegment, DoesNotStandInForALostOneThatHasACopy) {
  leave_unsaved_segments();
  finish_at(50);
  lose_the_segment_that_ends_at(50);
  EXPECT_EQ(finish_at(80).result.first_step, 50U);
}

TEST_P(UnsavedSegment, IsNotReadInPlaceOfALostOne) {
  leave_unsaved_segments();
  finish_at(50);
  lose_the_segment_that_ends_at(50);
  EXPECT_THROW(read_record(folder()), FormatError);
  finish_at(50);
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, 50).record);
}

TEST_P(UnsavedSegment, IsNotReadInPlaceOfALostOneAfterALaterCall) {
  leave_unsaved_segments();
  finish_at(50);
  finish_at(55);
  lose_the_segment_that_ends_at(50);
  EXPECT_THROW(read_record(folder()), FormatError);
}

TEST_P(UnsavedSegment, IsNotReadInPlaceOfStepsThatAreStillOnTheirWay) {
  if (machines() == 1) GTEST_SKIP() << "one machine's mark waits for the record";
  leave_unsaved_segments();
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "create" || !path.filename().string().starts_with("steps0000000041")) return;
    while (stored_steps(disk, folder()).saved == 40)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    throw Error("killed");
  };
  ASSERT_EQ(run_all(machines(), machines(), 100)[0].status, 1);
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, 40).record);
}

TEST_P(UnsavedSegment, DoesNotStandInForStepsThatOnlyTheCheckpointHolds) {
  leave_unsaved_segments();
  crash_with_steps_only_in_the_checkpoint(50);
  EXPECT_EQ(finish_at(80).result.first_step, 50U);
}

TEST_P(UnsavedSegment, OfALongerCallDoesNotStandInForStepsThatOnlyTheCheckpointHolds) {
  finish_at(40);
  policy.when = When::never;
  finish_at(100);
  policy = {When::periodic, 50};
  model.disturbed_from = 41;
  crash_with_steps_only_in_the_checkpoint(110);
  EXPECT_EQ(finish_at(110).result.first_step, 50U);
}

TEST_P(UnsavedSegment, ThatARecoveryCopiesYieldsToTheStepsThatItsEpochComputes) {
  finish_at(40);
  policy.when = When::never;
  finish_at(100);
  lose_the_segment_that_ends_at(100);
  policy.when = When::periodic;
  model.disturbed_from = 41;
  after_interval = [&](Communicator&, Step step) {  // so that the new segments are shorter than the copy
    while (step == 65 && stored_steps(disk, folder()).saved < 60)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  };
  EXPECT_EQ(finish_at(110).result.first_step, 40U);
}

TEST_P(UnsavedSegment, ThatARecoveryMergesYieldsToTheStepsThatItsEpochComputes) {
  for (Step step = 5; step <= 40; step += 5) finish_at(step);  // the eighth makes them worth merging
  for (Machine each = 0; each < machines(); ++each) fs::remove_all(checkpoints(each).back());
  model.disturbed_from = 36;
  EXPECT_EQ(finish_at(45).result.first_step, 35U);
}

// A mended segment has a later epoch than the one that it came from.
TEST_P(UnsavedSegment, IsNoReasonToCopyEqualStepsToAndFro) {
  finish_at(60);
  lose_the_segment_that_ends_at(60);
  finish_at(60);
  const std::vector<Path> mended = segments(machines() - 1);
  finish_at(60);
  EXPECT_EQ(segments(machines() - 1), mended);
}

TEST_P(UnsavedSegment, LeavesNoSummaryThatOutranksALaterCheckpoint) {
  policy.when = When::never;
  finish_at(60);
  policy.when = When::periodic;
  model.disturbed_from = 41;
  finish_at(60);
  policy.when = When::never;
  finish_at(60);
}

TEST_P(UnsavedSegment, DoesNotStandInForOneThatIsLostDuringACall) {
  leave_unsaved_segments();
  finish_at(50);
  lose_after(55, 50);
  EXPECT_EQ(finish_at(55).result.first_step, 50U);
}

TEST_P(UnsavedSegment, DoesNotStandInForOneOfTheSameCall) {
  leave_unsaved_segments();
  policy.period = 10;
  lose_after(55, 50);
  EXPECT_THAT(finish_at(55).notices, testing::HasSubstr("missing"));
}

TEST_P(UnsavedSegment, IsNotMergedInPlaceOfOneThatIsLostDuringACall) {
  leave_unsaved_segments();
  finish_at(50);
  policy.period = 5;
  lose_after(55, 50);
  finish_at(200);
}

TEST_P(UnsavedSegment, IsNotReadInPlaceOfOneThatWasLostBeforeAMark) {
  leave_unsaved_segments();
  finish_at(50);
  before_load = [&](Rank rank) {
    if (rank == 0) lose_the_segment_that_ends_at(50);
  };
  after_interval = [](Communicator&, Step) { throw Error("killed"); };
  ASSERT_EQ(run_all(machines(), machines(), 55)[0].status, 1);
  EXPECT_THROW(read_record(folder()), FormatError);
}

TEST_P(UnsavedSegment, DoesNotStandInForOneThatIsLostWithItsCopy) {
  leave_unsaved_segments();
  finish_at(50);
  finish_at(55);
  lose_all_that_end_at(50);
  const Outcome outcome = finish_at(80);
  EXPECT_THAT(outcome.notices, testing::HasSubstr("the checkpoint of step 55 is lost"));
  EXPECT_LE(outcome.result.first_step, 50U);
}

TEST_P(UnsavedSegment, IsNotReadWhileOneThatIsLostWithItsCopyIsRecomputed) {
  leave_unsaved_segments();
  finish_at(50);
  finish_at(55);
  lose_all_that_end_at(50);
  after_interval = [](Communicator&, Step) { throw Error("killed"); };
  ASSERT_EQ(run_all(machines(), machines(), 80)[0].status, 1);
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, RecordReader(disk, folder()).last_step()).record);
  after_interval = [](Communicator&, Step) {};
  finish_at(80);
}

TEST_P(UnsavedSegment, DoesNotStandInForOneOfARunThatFinishedWithoutACheckpoint) {
  leave_unsaved_segments();
  policy.when = When::never;
  finish_at(50);
  lose_all_that_end_at(50);
  EXPECT_EQ(finish_at(50).result.first_step, 40U);
}

TEST_P(UnsavedSegment, DoesNotStandInWithOtherSamplesAlone) {
  model.first_sampled_step = 100;
  leave_unsaved_segments();
  model.disturbed_from = max_step;
  model.first_sampled_step = 41;
  finish_at(50);
  finish_at(55);
  lose_all_that_end_at(50);
  EXPECT_THAT(finish_at(80).notices, testing::HasSubstr("the checkpoint of step 55 is lost"));
}

INSTANTIATE_TEST_SUITE_P(Machines, UnsavedSegment, testing::Values(1, 2));

class FormerKeeper : public UnsavedSegment {};

TEST_P(FormerKeeper, GivesNoUnsavedSegment) {
  leave_unsaved_segments();
  folder_of = [](Machine machine) { return 2 - machine; };
  for (const Step step : {50U, 55U}) {
    finish_at(step);
    EXPECT_EQ(read_record(folder(2)),
              simulate_plainly(model, RecordReader(disk, folder(2)).last_step()).record);
  }
}

TEST_P(FormerKeeper, HidesNoSavedSegmentThatIsPutIntoItsFolder) {
  leave_unsaved_segments();
  folder_of = [](Machine machine) { return 2 - machine; };
  finish_at(50);
  finish_at(55);
  for (const Path& file : segments(0)) fs::copy(file, folder(2) / "record", fs::copy_options::skip_existing);
  EXPECT_EQ(read_record(folder(2)), simulate_plainly(model, 55).record);
}

TEST_P(FormerKeeper, SetsAsideASegmentThatCannotBeReadUntilItCanAgain) {
  finish_at(40);
  for (const Path& file : segments(0)) fs::copy(file, folder(2) / "record");  // as if it had kept them
  finish_at(50);
  ASSERT_EQ(verify_record(disk, folder(2)), 40U);
  const Path broken = std::ranges::max(segments(2));
  disk.before_read = [&](const Path& path) {
    if (path.native().starts_with(broken.native())) throw BrokenFile("cannot read " + path.string());
  };
  EXPECT_EQ(finish_at(60).result.first_step, 50U);
  const Step before = checkpoint::SegmentId::parse(broken.filename().string()).value().range.after;
  EXPECT_EQ(verify_record(disk, folder(2)), before);

  disk.before_read = [](const Path&) {};
  finish_at(70);
  EXPECT_EQ(verify_record(disk, folder(2)), 40U);
}

INSTANTIATE_TEST_SUITE_P(Machines, FormerKeeper, testing::Values(3));

}  // namespace
}  // namespace spikemux::test
