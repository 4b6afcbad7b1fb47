#include "base/rivals.hpp"

#include <gtest/gtest.h>

#include "launch/folder.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/host_options.hpp"

namespace spikemux::launch {
namespace {

/// The folder of one of five machines, whose mark has epoch 1.
Standing after(Machine machine, std::initializer_list<History> histories) {
  const TestFolder folder;
  const HostOptions host_options{"a,b,c,d,e", machine, "secret"};
  const auto disk = make_system_disk();
  EarlierFiles earlier;
  remember_host_options(folder.path(), {host_options, {}, {}}, {}, earlier, *disk);
  for (const History& history : histories)
    remember_generations(*disk, folder.path(), host_options, 5, history);
  Standing standing = recall_standing(folder.path(), 1);
  standing.disk = machine;
  standing.disks = 5;
  return standing;
}

TEST(Rivals, AnEvictionThatWasOnlyTriedMayHaveRunOrNot) {
  const History tried{History::blank(5).ran, {{1, {0, 1, 2}}}};
  EXPECT_TRUE(find_absence(std::array{after(0, {tried}), after(1, {tried})}).may_have_gone_on);
  EXPECT_TRUE(find_absence(std::array{after(2, {tried}), after(3, {}), after(4, {})}).may_have_gone_on);
  EXPECT_FALSE(find_absence(std::array{after(0, {tried}), after(1, {tried}), after(4, {})}).may_have_gone_on);
}

TEST(Rivals, AnEvictionThatWasTakenBackIsForgotten) {
  const History all = History::blank(5), tried{all.ran, {{1, {0, 1, 2}}}};
  EXPECT_FALSE(find_absence(std::array{after(2, {tried, all}), after(3, {}), after(4, {})}).may_have_gone_on);
}

TEST(Rivals, ACrashBetweenTwoMarksAndALostDiskOfThreeNeedNoWord) {
  std::array folders{Standing{.listed = 3, .places = {0}, .disk = 1, .epoch = 9, .joined = 9, .disks = 3},
                     Standing{.listed = 3, .places = {1}, .disk = 2, .epoch = 5, .joined = 9, .disks = 3},
                     Standing()};
  EXPECT_FALSE(find_absence(folders).needs_new_secret || find_absence(folders).may_have_gone_on);
  folders[1].joined = 5;
  EXPECT_TRUE(find_absence(folders).needs_new_secret && find_absence(folders).may_have_gone_on);
}

Standing one_of(Machine disks, Machine machine, Epoch marked, std::vector<Meeting> meetings) {
  for (Meeting& meeting : meetings) meeting.disk = machine;
  return {.listed = disks,
          .places = {machine},
          .disk = machine,
          .epoch = marked,
          .joined = meetings.empty() ? marked : meetings.back().epoch,
          .disks = disks,
          .meetings = meetings};
}

TEST(Rivals, AMeetingCountsOnlyOnceAllHaveNotedIt) {
  std::array folders{Standing(), one_of(3, 1, 1, {{.id = 7, .epoch = 2}}), one_of(3, 2, 1, {})};
  EXPECT_FALSE(find_absence(folders).needs_new_secret || find_absence(folders).may_have_gone_on);
  folders[1].meetings[0].disks = 3;
  EXPECT_TRUE(find_absence(folders).needs_new_secret && find_absence(folders).may_have_gone_on);
  folders[2] = one_of(3, 2, 1, {{.id = 7, .epoch = 2}});
  EXPECT_FALSE(find_absence(folders).needs_new_secret || find_absence(folders).may_have_gone_on);
}

TEST(Rivals, OneDiskMayBeLostInTheMiddleOfAnEviction) {
  const Meeting three{.id = 7, .epoch = 2, .disks = 3};
  const std::array folders{Standing(), one_of(4, 1, 1, {three}), one_of(4, 2, 1, {three}),
                           one_of(4, 3, 1, {})};
  EXPECT_FALSE(find_absence(folders).needs_new_secret);
}

TEST(Rivals, AFailedMeetingDoesNotPassForAnotherOfItsEpoch) {
  const Meeting failed{.id = 7, .epoch = 2, .disks = 3}, marked{.id = 5, .epoch = 2, .disks = 3};
  std::array folders{Standing(), one_of(3, 1, 2, {failed, marked}), one_of(3, 2, 1, {failed})};
  EXPECT_TRUE(find_absence(folders).needs_new_secret);
  folders[2] = one_of(3, 2, 1, {failed, marked});
  EXPECT_FALSE(find_absence(folders).needs_new_secret);
}

TEST(Rivals, AnImageFromBeforeTheFirstMarkOfAnEpochLacksItsSaves) {
  const Meeting meeting{.id = 7, .epoch = 2, .disks = 3};
  std::array folders{one_of(3, 0, 2, {meeting}), one_of(3, 1, 1, {meeting}), one_of(3, 2, 1, {meeting})};
  for (Standing& folder : folders) folder.saved = folder.stored = 10;
  EXPECT_FALSE(find_absence(folders).needs_new_secret);
  folders[0].saved = folders[0].stored = 20;
  EXPECT_TRUE(find_absence(folders).needs_new_secret);
}

TEST(Rivals, TheMachinesOfAMeetingThatBrokeOffNeedNoNewSecretWhicheverTheyRemember) {
  const Meeting marked{.id = 5, .epoch = 1, .disks = 4, .secret = {1}};
  const Meeting broken{.id = 7, .epoch = 2, .disks = 4, .secret = {1}};
  std::array folders{one_of(4, 0, 1, {marked, broken}), one_of(4, 1, 1, {marked, broken}),
                     one_of(4, 2, 0, {broken}), one_of(4, 3, 0, {broken})};
  const auto needs_secret = [&](std::uint64_t of_third, std::uint64_t of_fourth) {
    folders[2].of_machine = {of_third, 2};
    folders[3].of_machine = {of_fourth, 3};
    return find_absence(folders).needs_new_secret;
  };
  EXPECT_FALSE(needs_secret(marked.id, marked.id));
  EXPECT_FALSE(needs_secret(broken.id, marked.id));
  EXPECT_FALSE(needs_secret(broken.id, broken.id));
  EXPECT_TRUE(needs_secret(broken.id, 0));
  EXPECT_TRUE(needs_secret(broken.id, 9));  // It has gone on, and its folder was put back.
  folders[3] = {};
  EXPECT_TRUE(needs_secret(broken.id, marked.id));  // Another had its place in that meeting.
}

TEST(Rivals, AMeetingThatBrokeOffUnderANewSecretStillNeedsThat) {
  const Meeting marked{.id = 5, .epoch = 1, .disks = 5, .secret = {1}};
  const Meeting broken{.id = 7, .epoch = 2, .disks = 2, .secret = {2}};
  const std::array folders{one_of(5, 0, 1, {marked, broken}), one_of(5, 1, 1, {marked, broken})};
  EXPECT_TRUE(find_absence(folders).needs_new_secret);
}

TEST(Rivals, AFolderOfAnEarlierReleaseStillKnowsTheFileOfItsSecret) {
  const TestFolder folder;
  folder.write(
      "machine-0.json",
      checked_text({{"format", 2}, {"hosts", "a,b"}, {"host_index", 0}, {"secret_file", "/secret"}}));
  EXPECT_EQ(recall_standing(folder.path(), 1).secret, SecretTraces{trace_of_secret_file("/secret")});
}

}  // namespace
}  // namespace spikemux::launch
