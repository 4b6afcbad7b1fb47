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
  EXPECT_FALSE(run_all(4, 2, 60)[0].result.finished);
  model.disturbed_from = max_step;
  needs_final_state = false;
  EXPECT_THAT(finish(4, 2, 60).intervals, testing::IsEmpty());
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
