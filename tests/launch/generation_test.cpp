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
  EXPECT_FALSE(history.follow(proposing(history, {1, {0, 1, 2}, {0, 1}}), 0))
      << "a restarted launcher has no vote";
  EXPECT_TRUE(history.follow(proposing(history, {1, {0, 1, 2}, {0, 1, 2}}), 0));
  EXPECT_EQ(history.latest().number, 1);
}

TEST(Generation, OneThatMayHaveRunMustBeOutvotedToo) {
  History history = voter_of(3);
  ASSERT_TRUE(history.follow(proposing(history, {1, {0, 1}, {0, 1}}), 1));
  EXPECT_FALSE(history.follow(proposing(history, {2, {1, 2}, {1, 2}}), 1));
  EXPECT_TRUE(history.follow(proposing(history, {2, {0, 1, 2}, {}}), 1)) << "all can always come together";
}

TEST(Generation, AVoteDoesNotOutliveItsLauncher) {
  History restarted = History::blank(3);
  const Generation next{1, {1, 2}, {1, 2}};
  EXPECT_FALSE(restarted.follow(proposing(restarted, next), 1));
  EXPECT_TRUE(restarted.follow({.ran = next}, 1)) << "it may rejoin one that runs";
}

TEST(Generation, ASetOfMachinesTakesAFewBytesForEachStretch) {
  for (const MachineSet& machines :
       {MachineSet(), MachineSet{0, 2, 999}, without(all_machines(1000), {0, 500})}) {
    Bytes bytes;
    ByteWriter writer(bytes);
    put_machines(writer, machines);
    EXPECT_LE(bytes.size(), 8);
    ByteReader reader(bytes);
    EXPECT_EQ(get_machines(reader, 1000), machines);
    if (machines.empty()) continue;
    ByteReader with_shorter_list(bytes);
    EXPECT_THROW(get_machines(with_shorter_list, 999), FormatError);
  }
}

}  // namespace
}  // namespace spikemux::launch
