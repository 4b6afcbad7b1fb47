// Folders inside a run's: those of machines that have left, and other runs'.
#include "checkpoint/toy_run.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::test {
namespace {

using Subfolders = ToyRun;

TEST_F(Subfolders, CountOnlyIfTheHostAcceptsThemAndTheirParents) {
  finish(2, 1, 60);
  const Path other = folder();
  folder_of = [](Machine) { return 1; };
  std::filesystem::create_directories(folder() / "other");
  std::filesystem::rename(other, folder() / "other" / "machine");
  subfolders = [&](const Path& root, const Path& subfolder) { return subfolder != root / "other"; };
  EXPECT_EQ(finish(2, 1, 80).result.first_step, 0U);

  std::filesystem::create_directories(folder() / "other" / "checkpoints" / checkpoints().back().filename());
  std::filesystem::rename(
      checkpoints().back() / "part1.state",
      folder() / "other" / "checkpoints" / checkpoints().back().filename() / "part1.state");
  EXPECT_THROW(open_checkpoint(disk, folder(), subfolders), InputError);
  EXPECT_EQ(open_checkpoint(disk, folder()).step, 80U);
}

TEST_F(Subfolders, MayHoldAllOfARunThatFinishedWithoutACheckpoint) {
  policy.when = When::never;
  finish(3, 3, 60);
  std::filesystem::rename(folder(0), folder(2) / "first");
  folder_of = [](Machine) { return 2; };
  EXPECT_THAT(finish(1, 1, 60).intervals, testing::IsEmpty());
  std::filesystem::remove_all(folder() / "first");
  EXPECT_THAT(finish(1, 1, 60).intervals, testing::IsEmpty());
}

}  // namespace
}  // namespace spikemux::test
