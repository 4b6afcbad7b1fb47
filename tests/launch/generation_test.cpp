#include "launch/agreement/generation.hpp"

#include <gtest/gtest.h>

namespace spikemux::launch {
namespace {

History voter_of(Machine machines) { return {.ran = History::blank(machines).ran, .votes = true}; }

History proposing(const History& base, Generation next) {
  return {.ran = base.ran, .entered = {std::move(next)}};
}

TEST(Generation, LeavingOutTakesMoreThanHalf) {
  History history = voter_of(4);
  EXPECT_FALSE(history.follow(proposing(history, {1, {0, 1}, {0, 1}}), 0));
  EXPECT_FALSE(history.follow(proposing(history, {1, {0, 1, 2}, {0, 1}}), 0)) << "an empty disk has no vote";
  EXPECT_TRUE(history.follow(proposing(history, {1, {0, 1, 2}, {0, 1, 2}}), 0));
  EXPECT_EQ(history.latest().number, 1);
}

TEST(Generation, OneThatMayHaveRunMustBeOutvotedToo) {
  History history = voter_of(3);
  ASSERT_TRUE(history.follow(proposing(history, {1, {0, 1}, {0, 1}}), 1));
  EXPECT_FALSE(history.follow(proposing(history, {2, {1, 2}, {1, 2}}), 1));
  EXPECT_TRUE(history.follow(proposing(history, {2, {0, 1, 2}, {}}), 1)) << "all can always come together";
}

TEST(Generation, AVoterInDoubtTakesTwoMachinesInCommonWithAnyRival) {
  const auto follows = [](Machine machines, const MachineSet& voters) {
    History history = voter_of(machines);
    return history.follow(proposing(history, {1, voters, voters, {1}}), 0);
  };
  EXPECT_FALSE(follows(3, {0, 1}));
  EXPECT_TRUE(follows(4, {0, 1, 2}));
  EXPECT_FALSE(follows(5, {0, 1, 2}));
  EXPECT_TRUE(follows(5, {0, 1, 2, 3}));
}

TEST(Generation, AVoteDoesNotOutliveItsDisk) {
  History emptied = History::blank(3);
  const Generation next{1, {1, 2}, {1, 2}};
  EXPECT_FALSE(emptied.follow(proposing(emptied, next), 1));
  EXPECT_TRUE(emptied.follow({.ran = next}, 1)) << "it may rejoin one that runs";
}

}  // namespace
}  // namespace spikemux::launch
