// Which machines may be lost together, and what happens if others are.
#include <map>
#include <set>

#include "checkpoint/toy_run.hpp"
#include "spikemux/take_in.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Copies : public ToyRun {
 protected:
  /// From now on the list has only the others of the first `machines`, each with a fresh copy of its folder.
  Machine leave(Machine machines, const std::function<bool(Machine)>& leaves) {
    first_folder += 100;
    folder_of = [this](Machine machine) { return first_folder + machine; };
    Machine left = 0;
    for (Machine machine = 0; machine < machines; ++machine) {
      if (!leaves(machine))
        fs::copy(scratch.path() / std::to_string(machine), folder(left++), fs::copy_options::recursive);
    }
    return left;
  }

  unsigned first_folder = 0;
};

TEST_F(Copies, OutlastAnyHalfOfTheListInOnePiece) {
  do_without_witness();
  for (const Step step : {40, 60}) {
    folder_of = std::identity();
    finish(12, 12, step);
    for (Machine first = 0; first < 12; ++first) {
      const Machine left = leave(12, [&](Machine machine) { return (machine + 12 - first) % 12 < 6; });
      EXPECT_EQ(finish(left, left, step + 5).result.first_step, step) << first;
    }
  }
}

TEST_F(Copies, OutlastAnyTwoOfFourOrMoreMachines) {
  do_without_witness();
  for (const Machine machines : {4, 5, 6, 7}) {
    fs::remove_all(scratch.path());
    folder_of = std::identity();
    finish(machines, machines, 40);
    for (Machine one = 0; one < machines; ++one) {
      for (Machine other = one + 1; other < machines; ++other) {
        const Machine left =
            leave(machines, [&](Machine machine) { return machine == one || machine == other; });
        EXPECT_EQ(run_all(left, left, 45)[0].result.first_step, 40U)
            << one << " and " << other << " of " << machines;
      }
    }
  }
}

TEST_F(Copies, ThatHaveLeftAreNamedAndNothingIsRecomputedUnasked) {
  finish(6, 6, 60);
  leave(6, [](Machine machine) { return machine == 1 || machine == 4 || machine == 5; });
  const std::vector<Path> before = files_in(scratch.path(), ".state");
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (const Outcome& outcome : run_all(3, 3, 100)) {
      EXPECT_EQ(outcome.status, 2);
      EXPECT_THAT(outcome.error, HasSubstr("step 60 needs machines that have left: host1 or host4;"));
      EXPECT_THAT(outcome.error, HasSubstr("recompute from step 0"));
    }
  }
  EXPECT_EQ(files_in(scratch.path(), ".state"), before);
  take_in(disk, folder(1), scratch.path() / "5");
  EXPECT_EQ(finish(3, 3, 100).result.first_step, 60U);
}

TEST_F(Copies, MayHaveLeftIfNoMarkTells) {
  do_without_witness();
  for (const bool is_removed : {false, true}) {
    for (const Machine staying : {1, 3}) {
      SCOPED_TRACE(testing::Message() << is_removed << " " << staying);
      fs::remove_all(scratch.path());
      folder_of = std::identity();
      accepts_lost_steps = false;
      finish(6, 6, 60);
      leave(6, [&](Machine machine) { return staying == 1 ? machine > 0 : machine == 1 || machine >= 4; });
      for (const Path& mark : files_in(scratch.path(), ".ended"))
        is_removed ? disk.remove(mark) : fs::resize_file(mark, fs::file_size(mark) - 3);
      const std::vector<Path> before = files_in(scratch.path(), ".state");
      for (int attempt = 0; attempt < 2; ++attempt) {
        for (const Outcome& outcome : run_all(staying, staying, 100)) {
          EXPECT_EQ(outcome.status, 2);
          EXPECT_THAT(outcome.error, HasSubstr("step 60 cannot be loaded, and no intact file"));
        }
      }
      EXPECT_EQ(files_in(scratch.path(), ".state"), before);
      accepts_lost_steps = true;
      EXPECT_LT(finish(staying, staying, 100).result.first_step, 60U);
    }
  }
}

TEST_F(Copies, OfAnAnchorMoveApartIfANewListMakesThemNeighbours) {
  model.replays = true;
  folder_of = [](Machine machine) { return machine % 3 * 2 + machine / 3; };
  finish(6, 6, 20);
  folder_of = std::identity();
  policy = {When::periodic, 20, CheckpointPolicy::Replayable::replayed, max_step};
  finish(6, 6, 60);
  leave(6, [](Machine machine) { return machine >= 4; });
  EXPECT_EQ(finish(4, 4, 100).result.first_step, 60U);
}

TEST_F(Copies, OfSlicesLeaveNoFileWhereTheyMoveAway) {
  model.replays = model.has_slices = true;
  policy = {When::periodic, 20, CheckpointPolicy::Replayable::replayed, 0, 4};
  finish(3, 1, 80);
  finish(6, 6, 80);
  std::map<Path, std::set<Machine>> holders;
  for (Machine machine = 0; machine < 6; ++machine) {
    for (const Path& file : files_in(folder(machine), ".state")) {
      if (file.native().find("slices/") == std::string::npos) continue;
      holders[file.parent_path().filename() / file.filename().native().substr(4)].insert(machine);
    }
  }
  EXPECT_THAT(holders, testing::SizeIs(4 * 3));
  for (const auto& [part, machines] : holders) EXPECT_EQ(machines.size(), 2U) << part;
}

TEST_F(Copies, OfSlicesWithoutRoomToMoveApartLetTheRunFinish) {
  model.replays = model.has_slices = true;
  policy = {When::periodic, 20, CheckpointPolicy::Replayable::replayed, 0, 4};
  finish(2, 2, 80);
  disk.room = 0;
  for (const Outcome& outcome : run_all(6, 6, 120)) {
    EXPECT_EQ(outcome.status, 0) << outcome.error;
    EXPECT_THAT(outcome.notices, HasSubstr("lack the room to move"));
    EXPECT_EQ(outcome.result.recoveries, 0U) << outcome.notices;
  }
}

TEST_F(Copies, OutlastTwoEmptiedDisksOfTheSameList) {
  finish(6, 6, 60);
  for (const Machine machine : {2, 5}) fs::remove_all(folder(machine));
  EXPECT_EQ(finish(6, 6, 100).result.first_step, 60U);
}

TEST_F(Copies, OnEmptiedDisksOfTheSameListAreRecomputed) {
  do_without_witness();
  finish(6, 6, 60);
  for (const Machine machine : {1, 4, 5}) fs::remove_all(folder(machine));
  EXPECT_EQ(finish(6, 6, 100).result.first_step, 0U);
}

TEST_F(Copies, OfTheRecordStayWithTheirKeeperWhileThatIsFarEnough) {
  do_without_witness();
  const auto keepers = [&](Machine machines) {
    std::vector<Machine> found;
    for (Machine machine = 0; machine < machines; ++machine) {
      if (stored_steps(disk, folder(machine)).recorded > 0) found.push_back(machine);
    }
    return found;
  };
  finish(8, 8, 20);
  EXPECT_THAT(keepers(8), testing::ElementsAre(0, 4, 5));
  leave(8, [](Machine machine) { return machine == 7; });
  finish(7, 7, 40);
  EXPECT_THAT(keepers(7), testing::ElementsAre(0, 4, 5));
  leave(8, [](Machine machine) { return machine >= 1 && machine <= 3; });
  finish(5, 5, 40);
  EXPECT_THAT(keepers(5), testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace spikemux::test
