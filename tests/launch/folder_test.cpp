// Who may enter a run's folder, and what `status` makes of it.
#include "launch/folder.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "checkpoint/epoch/mark.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/guards/folder_lock.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/status/run_status.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(GuardedDisk, LeavesANewFolderToTheOtherRanksIfItsCheckOnlyFails) {
  const TestFolder folder;
  int checks = 0;
  const auto disk = make_guarded_disk(folder.path(), [&] {
    if (++checks == 2) throw DiskError("Stale file handle");
    if (checks == 4) throw Misplaced("another command has the folder");
  });
  for (const char* name : {"stays", "goes"}) EXPECT_THROW(disk->make_folder(folder.path() / name), DiskError);
  EXPECT_THAT(disk->list(folder.path()), ElementsAre("stays"));
}

TEST(FolderLock, LetsInEachMemberOfOneCommandOnce) {
  const TestFolder folder;
  std::vector<bool> were_alone;
  const auto note = [&](FolderLock& lock) { were_alone.push_back(lock.alone()); };
  {
    const FolderLock first(folder.path(), mix(1), 0, note, {});
    const FolderLock second(folder.path(), mix(1), 1, note, {});
    EXPECT_THROW(FolderLock(folder.path(), mix(1), 1, note, {}), InputError);
    EXPECT_THROW(FolderLock(folder.path(), mix(2), 2, note, {}), InputError);
  }
  const FolderLock later(folder.path(), mix(2), 1, note, {});
  EXPECT_THAT(were_alone, ElementsAre(true, false, true));
}

TEST(Secret, IsExposedOnlyIfItsFoldersAreToo) {
  using std::filesystem::perms;
  const TestFolder folder;
  folder.write("secret", "text");
  const auto is_exposed = [&](int folder_mode, int file_mode) {
    permissions(folder.path(), perms(folder_mode));
    permissions(folder.path() / "secret", perms(file_mode));
    return is_readable_by_all(folder.path() / "secret");
  };
  EXPECT_FALSE(is_exposed(0700, 0644));
  EXPECT_FALSE(is_exposed(0755, 0600));
  EXPECT_TRUE(is_readable_by_all("/dev/null"));
}

TEST(CheckedJson, NoFlippedBitChangesAValue) {
  const Json object = {{"format", 2}, {"duration", "30000"}, {"seconds", 0.1}};
  std::string text = checked_text(object);
  ASSERT_EQ(parse_checked(text, 2), object);
  EXPECT_THROW(parse_checked(text, 1), LaterFormat);
  for (std::size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::string damaged = text;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    try {
      EXPECT_EQ(parse_checked(damaged, 2), object) << damaged;
    } catch (const FormatError&) {
    }
  }
}

class Status : public testing::Test {
 protected:
  std::optional<StatusFile> process(ProcessStatus status) {
    return StatusFile(folder_.path(), std::move(status));
  }
  std::optional<StatusFile> launcher() {
    return process({.role = Role::launcher, .launcher = 1, .state = State::running});
  }
  RunStatus read() { return read_run_status(folder_.path()); }

  TestFolder folder_;
};

TEST_F(Status, WaitingForASlowerBuilderIsBuilding) {
  const auto parent = launcher();
  const auto fast = process({.index = 0, .launcher = 1, .waiting_for = {1}});
  auto slow = process({.index = 1, .launcher = 1});
  EXPECT_EQ(read().state, State::building);
  EXPECT_THAT(read().waiting_for, IsEmpty());
  slow.reset();
  EXPECT_EQ(read().state, State::waiting);
  EXPECT_THAT(read().waiting_for, ElementsAre(1));
}

TEST_F(Status, ARestartedRankIsWaitedForAtOnce) {
  const auto survivor = process({.index = 0, .state = State::running, .epoch = 1});
  const auto restarted = process({.index = 1});
  EXPECT_EQ(read().state, State::waiting);
  EXPECT_THAT(read().waiting_for, ElementsAre(1));
}

TEST_F(Status, ARestartedRankThatWaitsForAnotherIsNotMissing) {
  const auto survivor = process({.index = 0, .state = State::running, .epoch = 1});
  const auto restarted = process({.index = 1, .waiting_for = {2}});
  EXPECT_EQ(read().state, State::waiting);
  EXPECT_THAT(read().waiting_for, ElementsAre(2));
}

TEST_F(Status, WithoutALauncherADeadRankIsMissedAndAFailedOneEndsTheRun) {
  const auto survivor = process({.index = 0, .state = State::running});
  process({.index = 1, .state = State::running});
  EXPECT_THAT(read().waiting_for, ElementsAre(1));
  process({.index = 1, .state = State::failed});
  EXPECT_EQ(read().state, State::failed);
}

TEST_F(Status, TheLargerSideOfACutIsBelievedOrElseTheFirst) {
  const auto named_with = [&](const std::vector<Rank>& side, const std::vector<Rank>& rest) {
    std::vector<std::optional<StatusFile>> ranks;
    for (const auto& [own, others] : {std::pair(side, rest), std::pair(rest, side)}) {
      for (const Rank rank : own)
        ranks.push_back(process({.index = rank, .state = State::waiting, .epoch = 1, .waiting_for = others}));
    }
    return read().waiting_for;
  };
  EXPECT_THAT(named_with({0}, {1, 2, 3}), ElementsAre(0));
  EXPECT_THAT(named_with({1, 2}, {0, 3}), ElementsAre(1, 2));
}

TEST_F(Status, TheHalfThatHasLostDoesNotHideTheOneThatRuns) {
  const auto winner = process({.role = Role::launcher,
                               .index = 1,
                               .launcher = 1,
                               .state = State::running,
                               .generation = 1,
                               .evicted = {0}});
  const auto running =
      process({.index = 1, .launcher = 1, .state = State::running, .epoch = 2, .generation = 1});
  auto loser = process({.role = Role::launcher, .launcher = 2, .state = State::running, .generation = 2});
  auto waiting = process({.launcher = 2, .state = State::waiting, .waiting_for = {1}, .generation = 2});
  for (int look = 0; look < 2; ++look, loser.reset(), waiting.reset()) {
    EXPECT_EQ(read().state, State::running);
    EXPECT_THAT(read().waiting_for, IsEmpty());
    EXPECT_THAT(read().evicted, ElementsAre(0));
  }
}

TEST_F(Status, RanksDoNotOutliveTheirLauncher) {
  auto parent = launcher();
  const auto rank = process({.launcher = 1, .state = State::running});
  EXPECT_EQ(read().state, State::running);
  parent.reset();
  EXPECT_EQ(read().state, State::failed);
  EXPECT_THAT(read().pids, IsEmpty());
}

TEST_F(Status, AfterARollbackTheDoneStepGoesBack) {
  const auto behind =
      process({.index = 0, .state = State::running, .epoch = 1, .done_step = 90, .last_saved_step = 30});
  const auto ahead = process({.index = 1, .state = State::running, .epoch = 2, .done_step = 45});
  EXPECT_EQ(read().done_step, 45);
}

TEST_F(Status, ADeadRanksStepCountsUnlessALivingOneWroteLater) {
  process({.index = 0, .state = State::running, .epoch = 1, .done_step = 90});
  auto recovering = process({.index = 1, .state = State::running, .epoch = 1, .done_step = 30});
  EXPECT_EQ(read().done_step, 30);
  process({.index = 2, .state = State::running, .epoch = 1, .done_step = 45});
  EXPECT_EQ(read().done_step, 45);
  recovering.reset();
  EXPECT_EQ(read().done_step, 90);
}

TEST_F(Status, TheSavedStepIsTheMarksAndSurvivesRestartsAndOtherLayouts) {
  const auto disk = make_system_disk();
  disk->make_folder(checkpoint::record_in(folder_.path()));
  checkpoint::put_mark(*disk, folder_.path(), {.epoch = 1, .saved = 30});
  process({.index = 7, .last_saved_step = 60});
  EXPECT_EQ(read().last_saved_step, 30);
  launcher()->supersede_others();
  EXPECT_EQ(read_process_statuses(folder_.path()).size(), 1);
  EXPECT_EQ(read().last_saved_step, 30);
}

TEST_F(Status, ASlowDiskMakesNoRankLookPaused) {
  using namespace std::chrono_literals;
  auto rank = process({.index = 0, .state = State::running, .epoch = 1});
  const Path slow_file = folder_.path() / "report.json";
  // Opening it waits until this lease ends. The signal that asks for that is one that is ignored.
  Descriptor leased(open(slow_file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  ASSERT_EQ(fcntl(leased.get(), F_SETSIG, SIGURG), 0);
  if (fcntl(leased.get(), F_SETLEASE, F_WRLCK) != 0) GTEST_SKIP() << "this file system has no leases";
  auto status = std::async(std::launch::async, [&] { return read(); });
  for (int tick = 0; tick < 25; ++tick) {
    rank->publish();
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(status.wait_for(0s), std::future_status::timeout);
  leased = {};
  EXPECT_THAT(status.get().waiting_for, IsEmpty());
}

TEST_F(Status, ALiveRankOfTheFirstFormatIsSeen) {
  const auto holds_the_lock = process({});
  Bytes body;
  const auto put = [&](auto... field) { (ByteWriter(body).put(field), ...); };
  put(std::uint32_t{1}, Role::rank, std::uint32_t{0}, std::uint64_t{0}, State::running, Epoch{1}, Step{90},
      Step{30}, std::int32_t{77}, this_boot(), Digest{5}, calendar_time() + std::chrono::seconds(2));
  ByteWriter(body).array(std::vector<Rank>());
  Bytes whole;
  ByteWriter(whole).put(checksum(body));
  ByteWriter(whole).array(body);
  folder_.write("status/rank-0", std::string(reinterpret_cast<const char*>(whole.data()), whole.size()));
  const auto seen = read();  // within 2 s of that time, or the rank would count as paused
  EXPECT_EQ(seen.state, State::running);
  EXPECT_EQ(seen.done_step, 90);
  EXPECT_THAT(seen.pids, IsEmpty());  // It does not say among whose process ids its own counts.
}

TEST_F(Status, DamagedFilesAreIgnored) {
  const auto rank = process({.state = State::running});
  folder_.write("status/rank-1", "");
  folder_.write("status/rank-2", std::string(100, '\xff'));
  EXPECT_EQ(read().state, State::running);
  EXPECT_EQ(read().pids.size(), 1);
}

}  // namespace
}  // namespace spikemux::launch
