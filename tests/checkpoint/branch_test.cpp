// Runs that begin with another run's state and record.
#include <gtest/gtest-spi.h>

#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class Branch : public ToyRun {
 protected:
  /// The origin keeps the folders 0, 1, ..., and the branch gets 10, 11, ...
  void branch_off() {
    const Origin origin = origin_in(disk, folder());
    origin_on = [this, origin](Machine machine) {
      return Origin{origins_folder(machine), origin.step, origin.model};
    };
    folder_of = [](Machine machine) { return 10 + machine; };
    model.kicked_from = origin.step + 1;
  }

  Path origins_folder(Machine machine) const { return scratch.path() / std::to_string(machine); }
};

TEST_F(Branch, EqualsARunFromTheStartOnAnyLayoutAndWithADiskOfTheOriginLost) {
  finish(6, 3, 53);
  branch_off();
  std::filesystem::remove_all(origins_folder(0));
  before_disk = [&](std::string_view, const Path& path) {
    EXPECT_THAT(path.string(), testing::Not(HasSubstr((origins_folder(1) / "").string())));
  };
  const Outcome outcome = finish(5, 4, 130);
  EXPECT_EQ(outcome.result.first_step, 53U);
  EXPECT_EQ(outcome.notices, "");
  EXPECT_THAT(checkpoints(), SizeIs(3));

  for (const Machine machine : {1, 2}) std::filesystem::remove_all(origins_folder(machine));
  std::filesystem::remove_all(folder(1));
  EXPECT_EQ(finish(4, 4, 190).result.first_step, 130U);
  EXPECT_THAT(checkpoints(), SizeIs(3));
}

TEST_F(Branch, MayShareAFolderThoughItsOriginDoesNot) {
  finish(7, 4, 53);
  branch_off();
  for (const unsigned shared : {10, 11}) {
    folder_of = [shared](Machine) { return shared; };
    const Outcome outcome = finish(9, 4, 90);
    EXPECT_EQ(outcome.result.first_step, 53U);
    EXPECT_EQ(outcome.notices, "");
    std::filesystem::remove_all(origins_folder(0));
  }
}

TEST_F(Branch, TakesItsRecordFromAnOriginThatHasGoneOn) {
  finish(2, 1, 40);
  const Origin origin = origin_in(disk, folder());
  branch_off();
  finish(3, 1, 100);
  const auto branch = std::tuple(folder_of, origin_on, model);
  folder_of = [](Machine) { return 0; };
  origin_on = [](Machine) { return std::nullopt; };
  model = {};
  policy.period = 1;
  finish(2, 1, 200);  // which merges its segments across the branch's first step

  std::tie(folder_of, origin_on, model) = branch;
  for (const char* series : {".spikes", ".copy"}) std::ranges::for_each(files_in(folder(), series), spoil);
  EXPECT_EQ(finish(2, 1, 120).result.first_step, origin.step);
}

TEST_F(Branch, KeepsItsFirstStepIfTheHostAsksAnOriginThatHasGoneOn) {
  finish(2, 1, 40);
  branch_off();
  finish(4, 3, 100);
  const auto branch = std::pair(folder_of, model);
  folder_of = [](Machine) { return 0; };
  origin_on = [](Machine) { return std::nullopt; };
  model = {};
  finish(2, 1, 200);  // beyond the branch's end

  std::tie(folder_of, model) = branch;
  origin_on = [this](Machine) { return origin_in(disk, origins_folder(0)); };
  std::filesystem::remove_all(folder(0));
  EXPECT_EQ(finish(4, 3, 150).result.first_step, 100U);
  ++model.kicked_from;
  EXPECT_THAT(run_all(4, 3, 300)[0].error, HasSubstr("another model"));
}

TEST_F(Branch, GoesOnIfOnlySomeProcessesHaveSeenTheOriginGoOn) {
  finish(2, 1, 40);
  branch_off();
  const Origin before = origin_in(disk, origins_folder(0));
  finish(4, 3, 100);
  origin_on = [before](Machine machine) {
    return Origin{before.folder, machine == 1 ? 80 : before.step, before.model};
  };
  std::filesystem::remove_all(folder(1));  // so only those that name the first step know it
  EXPECT_EQ(finish(4, 3, 150).result.first_step, 100U);

  for (const Machine machine : {0, 1, 2}) std::filesystem::remove_all(folder(machine));
  EXPECT_THAT(run_all(4, 3, 150)[0].error, HasSubstr("different origins"));
}

// Expected to fail: bug 234.
TEST_F(Branch, ThatWasKilledBeforeItsFirstCheckpointBeginsAnewIfTheOriginHasGoneOn) {
  finish(2, 1, 40);
  branch_off();
  finish(2, 1, 40);
  std::filesystem::remove_all(folder() / "checkpoints");
  for (const auto& file : std::filesystem::directory_iterator(folder() / "record")) {
    if (file.path().extension() != ".spikes") std::filesystem::remove(file);
  }
  const auto branch = std::pair(folder_of, model);
  folder_of = [](Machine) { return 0; };
  origin_on = [](Machine) { return std::nullopt; };
  model = {};
  finish(2, 1, 80);

  std::tie(folder_of, model) = branch;
  origin_on = [this](Machine) { return origin_in(disk, origins_folder(0)); };
  const std::string error = run_all(2, 1, 150)[0].error;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "another model");
}

TEST_F(Branch, NeverRecomputesFromTheStart) {
  finish(2, 1, 40);
  branch_off();
  finish(2, 1, 100);
  std::filesystem::rename(origins_folder(0), scratch.path() / "away");
  std::filesystem::remove_all(folder() / "checkpoints");
  for (const Outcome& outcome : run_all(2, 1, 120)) {
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.error, HasSubstr("cannot compute the steps up to 40"));
  }
  std::filesystem::rename(scratch.path() / "away", origins_folder(0));
  EXPECT_EQ(finish(2, 1, 120).result.first_step, 40U);
}

TEST_F(Branch, MayLoseItsEpochAtAnyDiskOperation) {
  finish(3, 2, 25);
  branch_off();
  std::atomic<Communicator*> some_rank = nullptr;
  before_run = [&](Communicator& communicator) { some_rank = &communicator; };
  for (int last = 1; last < 160; last += 5) {
    folder_of = [last](Machine machine) { return 10 * last + machine; };
    std::atomic<int> operations = 0;
    before_disk = [&](std::string_view, const Path&) {
      if (++operations == last) some_rank.load()->end_epoch();
    };
    EXPECT_GE(finish(2, 2, 45).starts.front(), 25U);
  }
}

}  // namespace
}  // namespace spikemux::test
