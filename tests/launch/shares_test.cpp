#include "launch/rank/shares.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "spikemux/digest.hpp"

namespace spikemux::launch {
namespace {

using testing::DoubleNear;
using testing::Each;

Machines machines_of(Machine count, Rank processes) {
  return Machines::in_blocks(std::vector<std::string>(count), processes);
}

TEST(Shares, AllComputeEquallyLong) {
  const std::vector<Capacity> ranks{{1, 9}, {2, 9}, {1.5, 9}, {1, 9}};
  const Shares shares = balance(machines_of(4, 4), ranks);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), 4, 1e-6);
  for (Rank rank = 0; rank < 4; ++rank)
    EXPECT_NEAR(ranks[rank].cost * work_of(shares[rank]), work_of(shares[0]), 1e-6);
}

TEST(Shares, MemoryLimitsAFastMachine) {
  const Shares shares = balance(machines_of(3, 3), std::vector<Capacity>{{1, 1.25}, {3, 9}, {6, 9}});
  EXPECT_EQ(shares[0], 1.25);
  EXPECT_NEAR(shares[1] + shares[2], 1.75, 1e-6);
  EXPECT_THAT(balance(machines_of(2, 2), std::vector<Capacity>{{1, 1}, {3, 1}}), Each(1));
}

TEST(Shares, NoiseAndUnevenRanksOfOneMachineChangeNothing) {
  EXPECT_THAT(balance(machines_of(3, 3), std::vector<Capacity>{{0.95, 2}, {1.05, 2}, {1, 2}}), Each(1));
  EXPECT_THAT(balance(machines_of(2, 4), std::vector<Capacity>{{1, 2}, {3, 2}, {3, 2}, {1, 2}}), Each(1));
}

TEST(Shares, HubsAndVerySlowMachinesGetFew) {
  std::vector<Capacity> ranks(16, {1, 2});
  ranks[5].cost = 5;
  const Shares shares = balance(machines_of(16, 16), ranks, std::vector<Machine>{0, 8});
  for (Rank rank = 0; rank < 16; ++rank)
    EXPECT_EQ(shares[rank] < 0.1, rank == 0 || rank == 5 || rank == 8) << rank;
}

TEST(Shares, HubsAmongEqualMachinesKeepTheirNeurons) {
  std::vector<Capacity> ranks(256, {1, 1.5});
  for (Rank rank = 0; rank < 256; ++rank) ranks[rank].cost += 0.01 * (rank % 7);
  EXPECT_THAT(balance(machines_of(256, 256), ranks, std::vector<Machine>{0, 128}), Each(1));
}

TEST(Shares, HubsAreForManyOneCoreMachinesOnASlowNetwork) {
  using namespace std::chrono_literals;
  EXPECT_TRUE(hubs_pay(256, 1, 12ms, 10ms));
  EXPECT_FALSE(hubs_pay(256, 1, 100us, 200us));
  EXPECT_FALSE(hubs_pay(256, 1, 12ms, 500ms));
  EXPECT_FALSE(hubs_pay(256, 48, 2ms, 300us));
  EXPECT_FALSE(hubs_pay(8, 1, 12ms, 1ms));
}

/// Gives the judge periods of two machines, in which an equal share costs `seconds(period, machine)`.
/// Returns the period after which it moves.
template <class Seconds>
std::optional<int> first_move(int periods, double move_s, const Seconds& seconds, Shares* to = nullptr) {
  const Machines machines = machines_of(2, 2);
  MoveJudge judge(machines, {1, 1});
  for (int period = 1; period <= periods; ++period) {
    const std::vector<MoveJudge::Period> ranks{{seconds(period, 0), move_s, 2},
                                               {seconds(period, 1), move_s, 2}};
    const std::optional<Shares> better = judge.note(ranks, periods - period);
    if (better && to != nullptr) *to = *better;
    if (better) return period;
  }
  return {};
}

TEST(Shares, ALastingDifferenceMovesOnceStayingHasCostAsMuch) {
  const auto seconds = [](int /*period*/, int machine) { return machine == 0 ? 3.0 : 6.0; };
  Shares shares;
  EXPECT_THAT(first_move(100, 10, seconds, &shares),
              testing::Optional(testing::AllOf(testing::Gt(5), testing::Lt(15))));
  EXPECT_THAT(work_of(shares.at(0)) / work_of(shares.at(1)), DoubleNear(2, 1e-3));
  EXPECT_EQ(first_move(15, 10, seconds), std::nullopt) << "the rest of the run does not repay it";
}

TEST(Shares, NoiseAndPassingSlownessNeverMove) {
  const auto noisy = [](int period, int machine) {
    return 3 + static_cast<double>(mix(2 * period + machine) % 100) / 100;
  };
  const auto in_turns = [](int period, int machine) { return period / 2 % 2 == machine ? 3.0 : 6.0; };
  EXPECT_EQ(first_move(10'000, 10, noisy), std::nullopt);
  EXPECT_EQ(first_move(10'000, 10, in_turns), std::nullopt);
}

}  // namespace
}  // namespace spikemux::launch
