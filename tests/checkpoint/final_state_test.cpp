// A host may read its state after run(), also if an earlier start has finished that call.
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

class FinalState : public ToyRun {
 protected:
  FinalState() { needs_final_state = RunOptions{{}, placement_for(1)}.needs_final_state; }

  void crash_at(Step crash, Step last_step) {
    after_interval = [crash](Communicator&, Step step) {
      if (step == crash) throw Fault("killed");
    };
    EXPECT_NE(run_all(4, 2, last_step)[0].status, 0);
    after_interval = [](Communicator&, Step) {};
  }
};

TEST_F(FinalState, IsSimulatedAgainIfNoCheckpointHasIt) {
  policy.when = When::never;
  finish(4, 2, 50);
  crash_at(70, 100);
  EXPECT_EQ(finish(3, 2, 50).intervals.size(), 10U);
}

TEST_F(FinalState, IsSimulatedFromTheLastCheckpointAndACrashMeanwhileCostsNoRecord) {
  finish(4, 2, 40);
  policy.when = When::never;
  finish(4, 2, 60);
  crash_at(50, 60);
  EXPECT_EQ(read_record(folder()), simulate_plainly(model, 60).record);
  EXPECT_EQ(finish(4, 2, 60).result.first_step, 40U);
  EXPECT_EQ(origin_in(disk, folder()).unsaved_end, 60U);
}

TEST_F(FinalState, ThatComesOutOtherwiseIsRefusedAndTheRecordStays) {
  policy.when = When::never;
  finish(4, 2, 60);
  model.disturbed_from = 10;
  for (const Outcome& outcome : run_all(4, 2, 60)) EXPECT_EQ(outcome.status, 2);
  wants_stop = [](Rank, Step step) { return step == 25; };
  for (const Outcome& outcome : run_all(4, 2, 60)) EXPECT_EQ(outcome.status, 2);
  EXPECT_EQ(last_saved_step(disk, folder()), 0U);
  model.disturbed_from = max_step;
  needs_final_state = false;
  EXPECT_THAT(finish(4, 2, 60).intervals, testing::IsEmpty());
}

TEST_F(FinalState, OfAnEarlyEndThatComesOutOtherwiseIsRefusedAndTheRecordStays) {
  policy.when = When::never;
  const auto right = simulate_plainly(model, 60);
  model.early_end = 60;
  for (int call = 0; call < 2; ++call) {
    const RunResult result = run_all(4, 2, 100)[0].result;
    EXPECT_TRUE(result.finished);
    EXPECT_EQ(result.record_digest, right.record_digest);
  }
  model.disturbed_from = 10;
  for (const bool needs_state : {true, false}) {
    needs_final_state = needs_state;
    for (const Step stop : {max_step, Step{25}}) {
      wants_stop = [stop](Rank, Step step) { return step == stop; };
      for (const Outcome& outcome : run_all(4, 2, 100)) {
        EXPECT_EQ(outcome.status, 2);
        EXPECT_THAT(outcome.error, testing::Not(testing::HasSubstr("needs_final_state")));
      }
      EXPECT_EQ(read_record(folder()), right.record);
    }
  }
}

TEST_F(FinalState, OfAnEarlierEndIsRefusedAlsoIfNothingIsRecordedInBetween) {
  policy.when = When::never;
  model.fires_one_in = UINT64_MAX;
  model.first_sampled_step = max_step;
  for (const Step first_end : {Step{60}, Step{100}}) {
    model.early_end = first_end;
    ASSERT_TRUE(run_all(4, 2, 100)[0].result.finished);
    for (const Step end : {first_end - 1, Step{30}, Step{0}}) {
      model.early_end = end;
      for (const Outcome& outcome : run_all(4, 2, 100)) {
        EXPECT_EQ(outcome.status, 2);
        EXPECT_THAT(outcome.error, testing::HasSubstr("finished at step " + std::to_string(first_end)));
        EXPECT_THAT(outcome.error, testing::HasSubstr("now ends it at step " + std::to_string(end)));
        EXPECT_EQ(outcome.error.find("needs_final_state") != std::string::npos, first_end == 100);
      }
    }
    model.early_end = first_end;
    const RunResult result = run_all(4, 2, 100)[0].result;
    EXPECT_TRUE(result.finished);
    EXPECT_EQ(result.last_step, first_end);
    EXPECT_EQ(read_record(folder()), simulate_plainly(model, first_end).record);
  }
}

TEST_F(FinalState, AnEarlyEndDoesNotBindALaterCall) {
  policy.when = When::never;
  for (const Step end : {40, 60, 100}) {
    needs_final_state = end == 60;
    model.early_end = end;
    model.disturbed_from = end / 2;
    for (const Outcome& outcome : run_all(4, 2, 100))
      EXPECT_EQ(outcome.result.last_step, end) << outcome.error;
    EXPECT_EQ(read_record(folder()), simulate_plainly(model, end).record);
  }
}

TEST_F(FinalState, CanBeStoppedAndTheRunStaysFinished) {
  finish(4, 2, 20);
  policy.when = When::never;
  finish(4, 2, 60);
  wants_stop = [](Rank rank, Step step) { return rank == 1 && step == 25; };
  const RunResult result = run_all(3, 2, 60)[0].result;
  EXPECT_FALSE(result.finished);
  EXPECT_EQ(result.record_digest, simulate_plainly(model, result.last_step).record_digest);
  EXPECT_EQ(origin_in(disk, folder()).unsaved_end, 60U);
}

TEST_F(FinalState, IsSavedAtAStopAndSimulatedFromThere) {
  for (const Machine machines : {1U, 3U}) {
    folder_of = [machines](Machine machine) { return machines + machine; };
    policy.when = When::never;
    finish(3, machines, 60);
    Step saved = 0;
    for (const Step stop : {10U, 25U, 40U}) {
      wants_stop = [stop](Rank rank, Step step) { return rank == 1 && step == stop; };
      const Outcome stopped = run_all(3, machines, 60)[0];
      EXPECT_EQ(stopped.result.first_step, std::exchange(saved, stop + 5));
      EXPECT_EQ(stopped.result.last_saved_step, saved);
      EXPECT_EQ(read_record(folder()), simulate_plainly(model, 60).record);
    }
    EXPECT_EQ(checkpoints().size(), 2U);
    wants_stop = [](Rank, Step) { return false; };
    EXPECT_EQ(finish(4, machines, 60).result.first_step, 45U);
    EXPECT_EQ(finish(3, machines, 80).result.first_step, 45U);
  }
}

TEST_F(FinalState, WithOtherSamplesIsNotSavedAtAStop) {
  policy.when = When::never;
  finish(4, 2, 60);
  model.first_sampled_step = 10;
  wants_stop = [](Rank, Step step) { return step == 25; };
  EXPECT_THAT(run_all(4, 2, 60)[0].error, testing::HasSubstr("with another record"));
  EXPECT_EQ(last_saved_step(disk, folder()), 0U);
}

TEST_F(FinalState, IsSavedAtAStopAfterABriefCheckpoint) {
  model.replays = true;
  policy.replayable = CheckpointPolicy::Replayable::replayed;
  finish(4, 2, 20);
  policy.when = When::never;
  finish(4, 2, 60);
  wants_stop = [](Rank, Step step) { return step == 25; };
  EXPECT_EQ(run_all(4, 2, 60)[0].result.last_saved_step, 30U);
  policy.when = When::periodic;
  EXPECT_EQ(finish(3, 2, 100).result.first_step, 30U);
  EXPECT_EQ(finish(4, 2, 120).result.first_step, 100U);
}

TEST_F(FinalState, IsSimulatedFromABriefCheckpoint) {
  model.replays = true;
  policy.replayable = CheckpointPolicy::Replayable::replayed;
  finish(4, 2, 40);
  policy.when = When::never;
  finish(4, 2, 60);
  EXPECT_EQ(finish(3, 2, 60).intervals.size(), 4U);
  finish(3, 2, 80);
}

TEST_F(FinalState, IsLoadedIfACheckpointHasIt) {
  finish(4, 2, 40);
  policy.when = When::never;
  std::atomic<int> loads = 0;
  before_load = [&](Rank) { ++loads; };
  EXPECT_THAT(finish(4, 2, 40).intervals, testing::IsEmpty());
  EXPECT_EQ(loads, 4);
}

}  // namespace
}  // namespace spikemux::test
