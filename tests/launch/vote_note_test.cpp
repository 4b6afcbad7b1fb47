#include "launch/start/launcher/vote_note.hpp"

#include <gtest/gtest.h>

#include "launch/folder.hpp"

namespace spikemux::launch {
namespace {

class InheritedVotes : public testing::Test {
 protected:
  void TearDown() override { note_.remove_votes(); }

  MemberState restarted() const {
    return {.history = History::blank(5), .predecessor = VoteNote::read(note_, 5), .has_current_disk = true};
  }

  void vote_and_crash() const {
    const VoteNote votes(note_, settled_);
    votes.note_start(7);
    votes.keep({History::blank(5).ran, {{1, {0, 1, 2}, {0, 1, 2}}}});
  }

  TestFolder folder_;
  MachineNote note_{folder_.path(), {}, 1};
  MemberState settled_{.history = History::blank(5), .terms = Terms{.command = 3}, .begun = 7, .attended = 7};
};

TEST_F(InheritedVotes, BindTheNextLauncher) {
  vote_and_crash();
  History history = restarted().inherited_history(settled_).value();
  EXPECT_FALSE(history.follow({history.ran, {{2, {2, 3, 4}, {2, 3, 4}}}}, 2));
  VoteNote::drop_if_outdated(note_, restarted().predecessor, history);
  EXPECT_TRUE(restarted().inherited_history(settled_));
  EXPECT_TRUE(history.follow({history.ran, {{2, {1, 2, 3}, {1, 2, 3}}}}, 2));
  VoteNote::drop_if_outdated(note_, restarted().predecessor, history);
  EXPECT_FALSE(restarted().inherited_history(settled_));
}

TEST_F(InheritedVotes, NeedTheSameCommandEpochAndDisk) {
  vote_and_crash();
  MemberState own = restarted();
  std::array others{settled_, settled_, settled_};
  others[0].terms = Terms{.command = 4};
  others[1].begun = 8;
  others[2].attended = 8;
  for (const MemberState& other : others) EXPECT_FALSE(own.inherited_history(other));
  EXPECT_TRUE(own.inherited_history(settled_));
  own.has_current_disk = false;
  EXPECT_FALSE(own.inherited_history(settled_));
}

TEST_F(InheritedVotes, AreNotPutTogetherFromTwoLaunchers) {
  const VoteNote sleeper(note_, settled_);
  vote_and_crash();
  sleeper.keep(History::blank(5));
  EXPECT_FALSE(restarted().inherited_history(settled_));
}

}  // namespace
}  // namespace spikemux::launch
