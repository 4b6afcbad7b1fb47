// A file whose inode is broken can be neither read nor replaced, so its copy has to go somewhere else.
#include "checkpoint/stored_runs.hpp"
#include "support/known_bugs.hpp"

namespace spikemux::test {
namespace {

class BrokenName : public StoredRuns {
 protected:
  /// On the second machine, in a branch's first checkpoint or in the newest link, at step 120.
  void store_and_break(Machine machines) {
    store(machines, machines);
    finish(machines, machines, 120);
    const Path slices = folder(1) / "checkpoints/slices";
    const Path states = GetParam() == "branch" ? checkpoints(1).front() : slices / disk.list(slices).back();
    disk.is_broken = [file = states / "part1.state"](const Path& path) { return path == file; };
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, BrokenName, testing::Values("branch", "slices"), name_of_kind);

TEST_P(BrokenName, OnOneOfThreeDisksLeavesARunThatOutlastsTheLossOfAnother) {
  store_and_break(3);
  EXPECT_EQ(finish(3, 3, 140).result.first_step, 120U);
  std::filesystem::remove_all(folder(2));
  EXPECT_EQ(finish(3, 3, 160).result.first_step, 140U);
}

TEST_P(BrokenName, OnOneOfTwoDisksStopsNoRun) {
  store_and_break(2);
  const std::string error = run_all(2, 2, 140).at(1).error;
  if (GetParam() == "slices") {
    SKIP_AS_OPEN_BUG(1101, error, testing::HasSubstr("cannot reach"));
  }
  EXPECT_EQ(error, "");
}

class BrokenFolder : public StoredRuns {};

INSTANTIATE_TEST_SUITE_P(Kinds, BrokenFolder, testing::Values("slices"), name_of_kind);

TEST_P(BrokenFolder, OfAllSlicesOnOneOfThreeDisksStopsNoRun) {
  store(3, 3);
  finish(3, 3, 120);
  disk.is_broken = [slices = (folder(1) / "checkpoints/slices").string()](const Path& path) {
    return path.string().starts_with(slices);
  };
  const std::string error = run_all(3, 3, 140).at(1).error;
  SKIP_AS_OPEN_BUG(1141, error, testing::ContainsRegex("cannot reach .*checkpoints/slices"));
  EXPECT_EQ(error, "");
}

}  // namespace
}  // namespace spikemux::test
