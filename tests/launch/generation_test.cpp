#include "launch/agreement/generation.hpp"

#include <gtest/gtest.h>

namespace spikemux::launch {
namespace {

History proposing(const History& base, Generation next) {
  return {.ran = base.ran, .entered = {std::move(next)}};
}

TEST(Generation, LeavingOutTakesHalf) {
  History history = History::blank(4);
  EXPECT_FALSE(history.follow(proposing(history, {1, {0}})));
  EXPECT_TRUE(history.follow(proposing(history, {1, {0, 1}})));
  EXPECT_EQ(history.latest().number, 1);
}

TEST(Generation, OneThatIsEnteredIsGivenUpOnlyByItsMajority) {
  History history = History::blank(3);
  ASSERT_TRUE(history.follow(proposing(history, {1, {0, 1}})));
  EXPECT_FALSE(history.follow(proposing(history, {2, {1, 2}})));
  EXPECT_TRUE(history.follow(proposing(history, {2, {0, 1, 2}}))) << "all can always come together";
}

TEST(Generation, TheHalfThatHasLostDoesNotCallTheWinnerBack) {
  const History loser = proposing(History::blank(4), {2, {0, 1, 2, 3}});
  History winner{.ran = {1, {0, 1}}};
  EXPECT_FALSE(winner.follow(loser));
  History late = proposing(History::blank(4), winner.ran);
  ASSERT_TRUE(late.follow(loser));
  EXPECT_TRUE(late.follow(winner));
  EXPECT_EQ(late, winner);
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
