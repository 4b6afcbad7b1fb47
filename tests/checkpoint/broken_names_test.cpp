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
  EXPECT_EQ(finish(2, 2, 120).result.first_step, 120U);
  EXPECT_EQ(finish(2, 2, 140).result.first_step, 120U);
  std::filesystem::remove_all(folder(0));
  EXPECT_EQ(finish(2, 2, 160).result.first_step, 140U);
}

TEST_P(BrokenName, OnASingleDiskLeavesARunThatOutlastsTheLossOfEitherFolder) {
  const bool is_branch = GetParam() == "branch";
  store(2, 1);
  finish(2, 1, 120);
  const Path top = folder() / "checkpoints";
  const Path own = is_branch ? checkpoints(0).front() : top / "slices" / disk.list(top / "slices").back();
  const Path twin = top / (is_branch ? "copies" : "copied-slices") / own.filename();
  back_up();
  for (const auto& [broken, lost] : {std::pair(own / "part1.state", twin), {twin / "copy1.state", own}}) {
    SCOPED_TRACE(broken);
    put_back();
    disk.is_broken = [file = broken](const Path& path) { return path == file; };
    for (int attempt = 0; attempt < 2; ++attempt) ASSERT_EQ(finish(2, 1, 120).result.first_step, 120U);
    std::filesystem::remove_all(lost);
    EXPECT_EQ(finish(2, 1, 140).result.first_step, 120U);
  }
}

class BrokenFolder : public StoredRuns {
 protected:
  /// In turn, each of the `names` is broken in the last machine's `checkpoints` from step 120 on.
  void expect_to_go_on(Machine machines, const std::vector<std::string>& names_of_folders) {
    store(2 * machines, machines);
    finish(2 * machines, machines, 120);
    back_up();
    for (const std::string& name : names_of_folders) {
      SCOPED_TRACE(name);
      put_back();
      disk.is_broken = [broken = (folder(machines - 1) / "checkpoints" / name).string()](const Path& path) {
        return path.string().starts_with(broken);
      };
      EXPECT_EQ(finish(2 * machines, machines, 160).result.first_step, 120U);
      EXPECT_EQ(finish(3 * machines, machines, 200).result.first_step, 160U);  // which needs scratch files
      if (machines > 1) std::filesystem::remove_all(folder(0));
      EXPECT_EQ(finish(2 * machines, machines, 220).result.first_step, 200U);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, BrokenFolder, testing::Values("slices", "anchor"), name_of_kind);

TEST_P(BrokenFolder, OfAllSlicesOrBasesOnOneOfThreeDisksStopsNoRun) {
  expect_to_go_on(3, {"slices", "bases"});
}

TEST_P(BrokenFolder, OfAllSlicesOrBasesOnOneOfTwoDisksStopsNoRun) {
  expect_to_go_on(2, {"slices", "bases", "slices/step0000000120"});
}

TEST_P(BrokenFolder, OfAllSlicesBasesOrCopiesOnASingleDiskStopsNoRun) {
  expect_to_go_on(1, {"slices", "bases", "copies", "copied-slices", "spare-bases"});
}

using DamagedFolder = StoredRuns;
INSTANTIATE_TEST_SUITE_P(Kinds, DamagedFolder, testing::Values("slices"), name_of_kind);

// As on ext4, if a later block of a large folder is zeroed: its names are gone, and only a new one fails.
TEST_P(DamagedFolder, OfSlicesThatTakesNoNewNameStopsNoRun) {
  for (const Machine machines : {1, 2, 3}) {
    SCOPED_TRACE(machines);
    std::filesystem::remove_all(scratch.path());
    disk.before_new_folder = [](const Path&) {};
    policy = {When::periodic, 20};
    store(3, machines);
    const Path slices = folder(machines - 1) / "checkpoints/slices";
    std::filesystem::remove_all(slices / disk.list(slices).back());
    disk.before_new_folder = [slices](const Path& path) {
      if (path.parent_path() == slices && !std::filesystem::exists(path))
        throw BrokenFile("Structure needs cleaning");
    };
    EXPECT_EQ(finish(3, machines, 140).starts.front(), 80U);
    if (machines > 1) std::filesystem::remove_all(folder(0));
    EXPECT_EQ(finish(4, machines, 180).starts.front(), 140U);
  }
}

TEST_P(DamagedFolder, OfAllCheckpointsOnOneOfThreeDisksStopsNoRun) {
  store(3, 3);
  disk.is_broken = [top = folder(2) / "checkpoints"](const Path& path) { return path == top; };
  SKIP_AS_OPEN_BUG(1262, run_all(3, 3, 100)[2].error, testing::HasSubstr("cannot reach"));
}

}  // namespace
}  // namespace spikemux::test
