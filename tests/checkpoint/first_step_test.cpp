// A host names its origin as that is by now. The branch keeps its first step, whichever file is lost.
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;

class FirstStep : public ToyRun {
 protected:
  /// Runs a branch from step 40 to 100, and then its origin on to 80.
  void branch_and_extend_origin(When when) {
    finish(1, 1, 40);
    const Path origin = folder();
    const auto in_branch = [&, origin] {
      folder_of = [](Machine) { return 1; };
      origin_on = [this, origin](Machine) { return origin_in(disk, origin); };
    };
    in_branch();
    policy.when = when;
    finish(1, 1, 100);
    folder_of = [](Machine) { return 0; };
    origin_on = [](Machine) { return std::nullopt; };
    policy.when = When::periodic;
    finish(1, 1, 80);
    in_branch();
  }

  /// It has a checkpoint of step 40, and has finished at 100.
  void finish_without_a_checkpoint(Machine machines) {
    finish(machines, machines, 40);
    policy.when = When::never;
    finish(machines, machines, 100);
  }

  int status_of_a_branch_from(const Path& origin) {
    folder_of = [](Machine) { return 10; };
    origin_on = [this, origin](Machine) { return origin_in(disk, origin); };
    return run_all(1, 1, 120)[0].status;
  }

  void move_into_a_subfolder() {
    fs::rename(folder(), scratch.path() / "left");
    fs::create_directory(folder());
    fs::rename(scratch.path() / "left", folder() / "left");
  }
};

TEST_F(FirstStep, IsKnownFromTheOnlyCheckpointIfTheRecordIsLost) {
  branch_and_extend_origin(When::never);
  fs::remove_all(folder() / "record");
  EXPECT_EQ(finish(1, 1, 120).result.first_step, 40U);
}

TEST_F(FirstStep, IsKnownFromLaterCheckpointsIfItsOwnIsLost) {
  branch_and_extend_origin(When::periodic);
  fs::remove_all(checkpoints().front());
  EXPECT_EQ(finish(1, 1, 120).result.first_step, 100U);
}

TEST_F(FirstStep, IsKnownFromTheRecordIfAllCheckpointsAreLost) {
  branch_and_extend_origin(When::periodic);
  fs::remove_all(folder() / "checkpoints");
  EXPECT_THAT(run_all(1, 1, 120)[0].error, testing::HasSubstr("cannot compute the steps up to 40"));
}

TEST_F(FirstStep, IsNeverAfterWhatAnotherRunHasSavedInTheFolder) {
  finish(3, 3, 40);
  const Path other = folder(2);  // which keeps no record
  const std::vector<Path> saved = files_in(other, ".state");
  folder_of = [](Machine) { return 5; };
  finish(1, 1, 80);
  fs::rename(other, scratch.path() / "10");
  EXPECT_EQ(status_of_a_branch_from(folder()), 2);
  fs::rename(folder(), other);
  EXPECT_EQ(files_in(other, ".state"), saved);
}

TEST_F(FirstStep, OfABegunBranchIsNeverAfterWhatAnotherRunHasSavedInAFolder) {
  model.seed = 2;
  finish(3, 3, 20);
  const std::vector<Path> saved = files_in(folder(2), ".state");
  model.seed = 1;
  folder_of = [](Machine) { return 5; };
  finish(1, 1, 40);
  origin_on = [this, origin = folder()](Machine) { return origin_in(disk, origin); };
  folder_of = [](Machine machine) { return 10 + machine; };
  finish(3, 3, 60);
  folder_of = [](Machine machine) { return machine == 2 ? 2 : 10 + machine; };
  EXPECT_EQ(run_all(3, 3, 80)[0].status, 2);
  EXPECT_EQ(files_in(folder(2), ".state"), saved);
}

TEST_F(FirstStep, IsKnownAfterACrashInTheStartThatMendsALostRecord) {
  branch_and_extend_origin(When::never);
  fs::remove_all(folder() / "record");
  before_disk = [](std::string_view, const Path& path) {
    if (path.string().find("/1/record/") != std::string::npos &&
        path.string().find(".spikes") != std::string::npos)
      throw Fault("killed");
  };
  EXPECT_EQ(run_all(1, 1, 120)[0].error, "killed");
  before_disk = [](std::string_view, const Path&) {};
  EXPECT_EQ(finish(1, 1, 120).result.first_step, 40U);
}

TEST_F(FirstStep, IsKnownFromALeaversFolder) {
  branch_and_extend_origin(When::periodic);
  move_into_a_subfolder();
  take_in(disk, folder(), folder() / "left");
  EXPECT_EQ(finish(1, 1, 120).result.first_step, 100U);
}

TEST_F(FirstStep, OfARunIsNeverBeforeWhatALeaverHasSaved) {
  finish(1, 1, 100);
  move_into_a_subfolder();
  take_in(disk, folder(), folder() / "left");
  EXPECT_THAT(run_all(2, 1, 40)[1].error, testing::HasSubstr("saved up to step 100"));
}

TEST_F(FirstStep, IsNotBeforeAnEndThatOnlyALeaverKnowsOf) {
  finish_without_a_checkpoint(3);
  for (const Machine machine : {0, 1}) take_in(disk, folder(2), folder(machine));
  EXPECT_EQ(status_of_a_branch_from(folder(2)), 2);
}

TEST_F(FirstStep, IsNotBeforeAnEndAfterWhichACallWasKilled) {
  finish_without_a_checkpoint(1);
  after_interval = [](Communicator&, Step) { throw Fault("killed"); };
  EXPECT_EQ(run_all(1, 1, 200)[0].error, "killed");
  after_interval = [](Communicator&, Step) {};
  EXPECT_EQ(status_of_a_branch_from(folder()), 2);
}

TEST_F(FirstStep, IsNotBeforeAnEndThatALaterCallWasStoppedShortOf) {
  finish_without_a_checkpoint(1);
  wants_stop = [](Rank, Step step) { return step >= 55; };
  EXPECT_EQ(run_all(1, 1, 200)[0].result.last_saved_step, 60U);
  wants_stop = [](Rank, Step) { return false; };
  EXPECT_EQ(status_of_a_branch_from(folder()), 2);
}

TEST_F(FirstStep, IsNotBeforeAnEndThatOnlyALeaverKnowsOfAfterAKilledCall) {
  finish_without_a_checkpoint(3);
  after_interval = [](Communicator&, Step) { throw Fault("killed"); };
  run_all(3, 3, 200);
  after_interval = [](Communicator&, Step) {};
  for (const Machine machine : {0, 1}) take_in(disk, folder(2), folder(machine));
  EXPECT_EQ(status_of_a_branch_from(folder(2)), 2);
}

TEST_F(FirstStep, OwesNothingToADamagedSummaryOfAnotherRunInASubfolder) {
  model.seed = 2;
  finish_without_a_checkpoint(1);
  fs::resize_file(files_in(folder() / "record", ".summary").at(0), 10);
  move_into_a_subfolder();
  model.seed = 1;
  policy.when = When::periodic;
  finish(1, 1, 60);
  EXPECT_EQ(status_of_a_branch_from(folder()), 0);
}

TEST_F(FirstStep, OwesNothingToTheEndOfAnotherRunInASubfolder) {
  model.seed = 2;
  finish_without_a_checkpoint(1);
  move_into_a_subfolder();
  model.seed = 1;
  policy.when = When::periodic;
  finish(1, 1, 60);
  EXPECT_EQ(status_of_a_branch_from(folder()), 0);
}

TEST_F(FirstStep, IsNotBeforeAnEndWhoseSummaryIsLost) {
  finish_without_a_checkpoint(1);
  fs::remove(files_in(folder(), ".summary").at(0));
  EXPECT_EQ(status_of_a_branch_from(folder()), 2);
}

}  // namespace
}  // namespace spikemux::test
