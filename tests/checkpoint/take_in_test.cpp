// A run's folder is one unit: other machines' files are taken into it, and nothing in it is a link.
#include <fstream>
#include <map>

#include "checkpoint/toy_run.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

std::map<Path, std::string> contents_of(const Path& folder) {
  std::map<Path, std::string> contents;
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    std::string& content = contents[entry.path()];
    if (!entry.is_regular_file()) continue;
    content.resize(entry.file_size());
    std::ifstream(entry.path()).read(content.data(), std::ssize(content));
  }
  return contents;
}

class TakeIn : public ToyRun, public testing::WithParamInterface<bool> {
 protected:
  TakeIn() { disk.can_link = GetParam(); }

  Path place(int number) const { return scratch.path() / std::to_string(number); }
  void go_on_in(int number) {
    folder_of = [number](Machine) { return number; };
  }
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutHardLinks, TakeIn, testing::Bool());

TEST_P(TakeIn, IsNeededForAFolderThatLiesInsideTheRuns) {
  finish(3, 3, 60);
  fs::rename(place(1), place(0) / "left");
  EXPECT_THROW(open_checkpoint(disk, folder()), InputError);
  take_in(disk, folder(), folder() / "left");
  EXPECT_EQ(open_checkpoint(disk, folder()).step, 60U);
}

TEST_P(TakeIn, LeavesTheOtherFolderAsItIsAndDoesNothingTwice) {
  finish(3, 3, 60);
  const auto before = contents_of(place(1));
  EXPECT_GT(take_in(disk, place(2), place(1)).files, 0U);
  EXPECT_EQ(take_in(disk, place(2), place(1)).files, 0U);
  go_on_in(2);
  EXPECT_EQ(finish(2, 1, 120).result.first_step, 60U);
  EXPECT_EQ(contents_of(place(1)), before);
}

// Bug 2765.
TEST_P(TakeIn, TakesAllElseWhicheverFileOrFolderIsDenied) {
  finish(3, 3, 60);
  const auto stored = contents_of(place(0));
  for (const auto& each : stored) {
    const Path& denied = each.first;
    SCOPED_TRACE(denied);
    fs::remove_all(place(9));
    bool was_asked = false;
    disk.before_read = [&](const Path& path) {
      if (path != denied) return;
      was_asked = true;
      throw DiskError("denied");
    };
    bool has_told = false;
    try {
      take_in(disk, place(9), place(0));
    } catch (const UnreadFiles&) {
      has_told = true;
    }
    EXPECT_EQ(has_told, was_asked);
    for (const auto& [file, content] : stored) {
      if (file.extension() != ".state" && file.extension() != ".spikes") continue;
      if (file.native().starts_with(denied.native())) continue;
      EXPECT_TRUE(fs::exists(place(9) / file.lexically_relative(place(0)))) << file;
    }
  }
}

// Bug 2766.
TEST_P(TakeIn, DoesNotTakeAnErrorOfItsOwnFolderForAnUnreadFile) {
  finish(3, 3, 60);
  disk.before_new_folder = [](const Path&) { throw BrokenFile("corrupt"); };
  EXPECT_THAT([&] { take_in(disk, place(9), place(0)); },
              testing::AllOf(testing::Throws<BrokenFile>(), testing::Not(testing::Throws<UnreadFiles>())));
}

TEST_P(TakeIn, BringsAMarkThatHasOnlyItsName) {
  const Path version_one = Path(SPIKEMUX_SOURCE_DIR) / "tests" / "data" / "formats" / "1";
  fs::copy(version_one, place(1), fs::copy_options::recursive);
  EXPECT_THAT(take_in(disk, place(0), place(1)).damage, testing::IsEmpty());
  EXPECT_EQ(last_saved_step(disk, place(0)), 33U);
}

TEST_P(TakeIn, BringsAllOfARunThatFinishedWithoutACheckpoint) {
  policy.when = When::never;
  finish(3, 3, 60);
  take_in(disk, place(2), place(0));
  fs::remove_all(place(0));
  go_on_in(2);
  EXPECT_THAT(finish(1, 1, 60).intervals, IsEmpty());
}

TEST_P(TakeIn, KeepsTheIntactOneOfTwoFilesWithOneName) {
  finish(2, 1, 60);
  fs::copy(place(0), place(1), fs::copy_options::recursive);
  const auto whole = contents_of(place(0));
  bool is_own = true;
  for (const auto& [file, content] : whole) {
    if (content.empty() || file.extension() == ".ended") continue;
    fs::resize_file(is_own ? file : place(1) / file.lexically_relative(place(0)), content.size() - 1);
    is_own = !is_own;
  }
  EXPECT_THAT(take_in(disk, place(0), place(1)).damage, IsEmpty());
  EXPECT_EQ(contents_of(place(0)), whole);
}

TEST_P(TakeIn, NamesADamagedFileAndLeavesItOut) {
  finish(3, 3, 60);
  const Path part = checkpoints().back().lexically_relative(place(0)) / "part1.state";
  fs::resize_file(place(1) / part, 100);
  EXPECT_THAT(take_in(disk, place(0), place(1)).damage, testing::ElementsAre(HasSubstr(part.string())));
  EXPECT_FALSE(fs::exists(place(0) / part));
}

TEST_P(TakeIn, TakesNothingOfAnotherModel) {
  finish(1, 1, 40);
  go_on_in(1);
  model.seed = 2;
  finish(1, 1, 60);
  const auto before = contents_of(place(0));
  EXPECT_THROW(take_in(disk, place(0), place(1)), InputError);
  EXPECT_EQ(take_in(disk, place(0), place(1), Kinship::unknown).files, 0U);
  EXPECT_EQ(contents_of(place(0)), before);
}

TEST_P(TakeIn, BelievesNoMarkOfAnUnknownFolder) {
  finish(1, 1, 40);
  fs::copy(place(0), place(1), fs::copy_options::recursive);
  finish(1, 1, 100);
  EXPECT_GT(take_in(disk, place(1), place(0), Kinship::unknown).files, 0U);
  EXPECT_EQ(last_saved_step(disk, place(1)), 40U);
}

TEST_P(TakeIn, NeverClaimsAStepWithoutItsFilesAndCanBeRepeatedAfterACrashAtAnyPoint) {
  finish(2, 1, 40);
  fs::copy(place(0), place(1), fs::copy_options::recursive);
  finish(2, 1, 100);
  go_on_in(2);
  bool has_crashed = true;
  for (int crash_at = 0; std::exchange(has_crashed, false); ++crash_at) {
    fs::remove_all(place(2));
    fs::copy(place(1), place(2), fs::copy_options::recursive);
    int operations = 0;
    before_disk = [&](std::string_view operation, const Path&) {
      if (operation != "sync_folder" && operations++ == crash_at) throw Fault("a test's crash");
    };
    try {
      take_in(disk, place(2), place(0));
    } catch (const Fault&) {
      has_crashed = true;
    }
    before_disk = [](std::string_view, const Path&) {};
    EXPECT_EQ(open_checkpoint(disk, place(2)).step, has_crashed ? 40U : 100U);
    take_in(disk, place(2), place(0));
    ASSERT_EQ(finish(2, 1, 100).result.first_step, 100U) << crash_at;
  }
}

using OneUnit = ToyRun;

TEST_F(OneUnit, ARunDoesNotGoOnThroughALinkButIsReadThroughIt) {
  finish(2, 1, 40);
  const Path elsewhere = scratch.path() / "elsewhere";
  for (const char* name : {"checkpoints", "record"}) {
    fs::rename(folder() / name, elsewhere);
    fs::create_directory_symlink(elsewhere, folder() / name);
    const auto before = contents_of(scratch.path());
    for (const Outcome& outcome : run_all(2, 1, 80)) EXPECT_THAT(outcome.error, HasSubstr("is a link"));
    EXPECT_EQ(contents_of(scratch.path()), before);
    EXPECT_EQ(open_checkpoint(disk, folder()).step, 40U);
    fs::remove(folder() / name);
    fs::rename(elsewhere, folder() / name);
  }
}

}  // namespace
}  // namespace spikemux::test
