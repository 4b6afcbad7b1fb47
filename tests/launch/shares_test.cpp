#include "launch/rank/shares.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <memory>
#include <numeric>

#include "checkpoint/scratch.hpp"
#include "launch/folder/files/room.hpp"
#include "launch/rehearsal/disk_need.hpp"
#include "launch/start/session/fit.hpp"
#include "simulator/model/document/model_file.hpp"
#include "spikemux/digest.hpp"
#include "support/known_bugs.hpp"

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

TEST(Shares, AboutEqualMachinesGetEqualOnesBesideASlowOne) {
  const Shares shares =
      balance(machines_of(4, 4), std::vector<Capacity>{{0.95, 2}, {1.05, 2}, {2, 2}, {1, 2}});
  EXPECT_THAT(shares, testing::ElementsAre(shares[3], shares[3], testing::Lt(0.5), testing::Gt(1)));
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
    const std::optional<MoveJudge::Move> move = judge.note(ranks, periods - period);
    if (move && to != nullptr) *to = move->shares;
    if (move) return period;
  }
  return {};
}

TEST(Shares, ALastingDifferenceMovesOnceStayingHasCostAsMuch) {
  const auto seconds = [](int /*period*/, int machine) { return machine == 0 ? 1.5 : 3.0; };
  Shares shares;
  EXPECT_THAT(first_move(100, 5, seconds, &shares),
              testing::Optional(testing::AllOf(testing::Gt(5), testing::Lt(15))));
  EXPECT_THAT(work_of(shares.at(0)) / work_of(shares.at(1)), DoubleNear(2, 1e-3));
  EXPECT_EQ(first_move(15, 5, seconds), std::nullopt) << "the rest of the run does not repay it";
}

TEST(Shares, AMachineThatStaysSlowShedsWithinAMinuteHoweverDearTheMove) {
  const auto seconds = [](int /*period*/, int machine) { return machine == 0 ? 4.0 : 8.0; };
  EXPECT_THAT(first_move(1000, 100, seconds), testing::Optional(testing::Le(60 / 8)));
}

TEST(Shares, ASmallLossOfManyMinutesDoesNotHideANewLargeOne) {
  const auto seconds = [](int period, int machine) { return machine == 0 ? 3.0 : period <= 100 ? 4.0 : 8.0; };
  EXPECT_THAT(first_move(10'000, 200, seconds),
              testing::Optional(testing::AllOf(testing::Gt(100), testing::Le(103))));
}

/// The target's network on 64 machines, two of them robbed: a period has 4 s, and less than half is
/// computing.
std::optional<int> first_move_of_the_target(int periods, double sending_s) {
  const Machines machines = machines_of(64, 64);
  MoveJudge judge(machines, equal_shares(64));
  std::vector<MoveJudge::Period> ranks(64, {0.5, 35, 1.05, 4, sending_s});
  ranks[27].compute_s = ranks[32].compute_s = 1.8;
  for (int period = 1; period <= periods; ++period) {
    if (judge.note(ranks, periods - period)) return period;
  }
  return {};
}

TEST(Shares, HowLongADifferenceHasLastedGoesByTheClock) {
  EXPECT_THAT(first_move_of_the_target(1000, 90), testing::Optional(testing::Le(20 / 4)));
}

TEST(Shares, NoMoveBeginsWhoseWeightsWouldArriveTooLateToRepayIt) {
  EXPECT_NE(first_move_of_the_target(45, 0), std::nullopt);
  EXPECT_EQ(first_move_of_the_target(45, 90), std::nullopt);
}

TEST(Shares, AQuickMoveFollowsOnlyTheClearDifferences) {
  const Machines machines = machines_of(8, 8);
  MoveJudge judge(machines, equal_shares(8));
  std::vector<MoveJudge::Period> ranks;
  for (const double seconds : {2.0, 1.6, 4.0, 2.5, 2.0, 1.7, 3.6, 2.3}) ranks.push_back({seconds, 100, 1.5});
  std::optional<MoveJudge::Move> move;
  for (int period = 0; period < 10 && !move; ++period) move = judge.note(ranks, 1e6);
  const Shares shares = move.value().shares;
  const double usual = shares[0];
  EXPECT_THAT(shares, testing::ElementsAre(usual, usual, testing::Lt(0.6), usual, usual, usual,
                                           testing::Lt(0.6), usual));
}

TEST(Shares, APeriodEndsWithinSecondsHoweverLongAnIntervalTakes) {
  using namespace std::chrono_literals;
  EXPECT_TRUE(is_period_over(5s, 40, 100s));
  EXPECT_TRUE(is_period_over(1s, 1000, 1s));
  EXPECT_FALSE(is_period_over(1s, 40, 1s));
  EXPECT_FALSE(is_period_over(1s, 1000, 100s));
  EXPECT_FALSE(is_period_over(5s, 5, 100s));
}

TEST(Shares, DearMovesTakeLittleOfTheTimeWhileTheSlownessWanders) {
  const Machines machines = machines_of(8, 8);
  Shares shares = equal_shares(8);
  std::optional<MoveJudge> judge(std::in_place, machines, shares);
  double seconds = 0;
  int moves = 0;
  for (int period = 0; period < 5000; ++period) {
    std::vector<MoveJudge::Period> ranks;
    for (const double share : shares) ranks.push_back({4 * work_of(share), 100, 1.5});
    ranks[period / 10 % 8].compute_s *= 2;
    seconds += std::ranges::max(ranks, {}, &MoveJudge::Period::compute_s).compute_s;
    if (const auto move = judge->note(ranks, 1e9)) {
      shares = move->shares;
      judge.emplace(machines, shares, std::vector<Machine>(), move->patience, ++moves > 0);
    }
  }
  EXPECT_LT(100 * moves, 0.11 * seconds);
}

TEST(Shares, NoiseAndPassingSlownessNeverMove) {
  const auto noisy = [](int period, int machine) {
    return 3 + static_cast<double>(mix(2 * period + machine) % 100) / 100;
  };
  const auto in_turns = [](int period, int machine) { return period / 2 % 2 == machine ? 3.0 : 6.0; };
  EXPECT_EQ(first_move(10'000, 10, noisy), std::nullopt);
  EXPECT_EQ(first_move(10'000, 10, in_turns), std::nullopt);
}

TEST(Shares, ALoadOfFourSecondsMovesNothingHoweverCheapAMoveSeems) {
  // Each period takes a second, and a move is guessed at less.
  const auto loaded_until = [](int last) {
    return [last](int second, int machine) { return machine == 0 || second > last ? 0.25 : 1.0; };
  };
  ASSERT_EQ(first_move(1000, 0.7, loaded_until(0)), std::nullopt);
  SKIP_AS_OPEN_BUG(2639, first_move(1000, 0.7, loaded_until(4)), testing::Optional(testing::Le(4)));
}

/// Machines that make each move that their judge asks for. A period takes 1 s with equal shares, give or take
/// 5%, and a move 2 s.
class JudgedRun {
 public:
  /// `fixed_work` is the part of the time that even the smallest share takes, whatever the judge assumes.
  explicit JudgedRun(Machine count, double fixed_work = 0.05, std::vector<Machine> hubs = {})
      : machines_(machines_of(count, count)),
        fixed_work_(fixed_work),
        hubs_(std::move(hubs)),
        shares_(equal_shares(count)),
        judge_(std::make_unique<MoveJudge>(machines_, shares_, hubs_)) {}

  /// Machine 0 is `slowness(share)` times as slow as the others. Returns the number of moves.
  int go_on(int periods, const std::function<double(double)>& slowness, double periods_left = 1e9) {
    int moves = 0;
    for (; periods > 0; --periods) {
      std::vector<MoveJudge::Period> ranks;
      for (const double share : shares_) {
        const double chance = 0.95 + static_cast<double>(mix(++draws_) % 100) / 1000;
        ranks.push_back({chance * (fixed_work_ + (1 - fixed_work_) * share), 2 * work_of(share), 1.5});
      }
      ranks.at(0).compute_s *= slowness(shares_.at(0));
      if (const auto move = judge_->note(ranks, periods_left)) {
        shares_ = move->shares;
        judge_ = std::make_unique<MoveJudge>(machines_, shares_, hubs_, move->patience);
        ++moves;
      }
    }
    return moves;
  }

  void begin_with(const Shares& shares) {
    shares_ = shares;
    judge_ = std::make_unique<MoveJudge>(machines_, shares_, hubs_);
  }

  const Shares& shares() const { return shares_; }

 private:
  Machines machines_;
  double fixed_work_;
  std::vector<Machine> hubs_;
  Shares shares_;
  std::unique_ptr<MoveJudge> judge_;
  std::uint64_t draws_ = 0;
};

auto always(double slowness) {
  return [slowness](double /*share*/) { return slowness; };
}

TEST(Shares, ARecoveredMachineGetsItsShareBackAfterEachSlowSpell) {
  for (const Machine count : {4, 16, 64}) {
    for (const double fixed_work : {0.05, 0.2}) {
      JudgedRun run(count, fixed_work);
      for (int spell = 0; spell < 5; ++spell) {
        run.go_on(10, always(12));
        ASSERT_LT(run.shares()[0], 0.03);
        EXPECT_EQ(run.go_on(6 * static_cast<int>(count) + 30, always(1)), 1) << count << " " << fixed_work;
        EXPECT_GT(run.shares()[0], 0.9) << count << " " << fixed_work;
        EXPECT_NEAR(std::reduce(run.shares().begin(), run.shares().end()), count, 1e-3);
      }
    }
  }
}

TEST(Shares, EqualMachinesGetEqualOnesAfterUnevenOnes) {
  for (const Shares& first : {Shares{0.81, 1.18, 0.95, 1.06}, Shares{0.9, 1.1, 1, 1}}) {
    JudgedRun run(4, 0.2);
    run.begin_with(first);
    EXPECT_EQ(run.go_on(60, always(1)), 1);
    EXPECT_THAT(run.shares(), Each(1));
    EXPECT_EQ(run.go_on(5000, always(1)), 0);
  }
}

TEST(Shares, OnlyFewerCoresOrALastingSlownessLeaveUnevenOnes) {
  constexpr int always_slow = 1000;
  struct Case {
    Worker workers;  ///< The other machines have eight.
    double slowness;
    int slow_periods;  ///< From the start.
    double first_share, last_share;
    int moves;
  };
  const std::vector<Case> cases{
      {8, 1, 0, 1, 1, 0},       {8, 2, 1, 1, 1, 0},       {8, 10, 1, 1, 1, 0},
      {8, 2, 3, 1, 1, 0},       {8, 3, 10, 1, 1, 2},      {8, 2, always_slow, 1, 0.42, 1},
      {4, 1, 0, 0.42, 0.42, 0}, {4, 3, 1, 0.42, 0.42, 0}, {2, 1, 0, 0.1, 0.1, 0}};
  for (const Case& each : cases) {
    SCOPED_TRACE(&each - cases.data());
    std::vector<Capacity> ranks(8, capacity_of(8, 1.5));
    ranks[0] = capacity_of(each.workers, 1.5);
    JudgedRun run(8, 0.2);
    run.begin_with(balance(machines_of(8, 8), ranks));
    EXPECT_NEAR(run.shares()[0], each.first_share, 0.01);
    const double usual = 8.0 / each.workers;
    const int first_moves = run.go_on(each.slow_periods, always(usual * each.slowness));
    EXPECT_EQ(first_moves + run.go_on(always_slow - each.slow_periods, always(usual)), each.moves);
    EXPECT_NEAR(run.shares()[0], each.last_share, each.last_share == 1 ? 0 : 0.05);
  }
}

TEST(Shares, NoReturnIsMadeThatTheRestOfTheRunWouldNotRepay) {
  JudgedRun run(16);
  run.go_on(10, always(12));
  EXPECT_EQ(run.go_on(1000, always(1), 30), 0);
}

TEST(Shares, ASlowMachineIsTriedEverMoreRarely) {
  const auto fast_only_when_idle = [](double share) { return share < 0.1 ? 1.0 : 12.0; };
  for (const Machine count : {4, 16}) {
    for (const double slowness : {2, 3, 5, 12}) {
      JudgedRun run(count);
      EXPECT_LE(run.go_on(5000, always(slowness)), 9) << count << " " << slowness;
      EXPECT_LE(run.go_on(5000, always(slowness)), 2) << count << " " << slowness;
    }
    JudgedRun run(count);
    EXPECT_LE(run.go_on(5000, fast_only_when_idle), 11) << count;
    EXPECT_LE(run.go_on(5000, fast_only_when_idle), 2) << count;
  }
}

TEST(Shares, AnIdleHubGetsNoReturn) {
  JudgedRun run(16, 0.05, {8});
  run.go_on(10, always(100));
  ASSERT_LT(run.shares()[8], 0.1);
  EXPECT_EQ(run.go_on(1000, always(100)), 0);
}

/// A static model or one that learns, with 9 GB of weights for each of 64 machines.
sim::Model model_with(std::string_view synapse, int neurons = 8'000'000) {
  return sim::parse_model(fmt::format(R"(
    simulation = {{ duration_ms = 1000 }}
    synapse_type = [{{ name = "it", model = "{}" }}]
    population = [{{ name = "E", size = {}, model = "iaf_psc_exp" }}]
    [[projection]]
    source = "E"
    target = "E"
    rule = "fixed_indegree"
    indegree = 9000
    synapse_type = "it"
  )",
                                      synapse, neurons),
                          "m.toml");
}

ShareLimit limit_on(Machine machines, std::string_view synapse, const Options& options = {}) {
  Settings settings = settings_from(options);
  settings.processes = 64;
  return {model_with(synapse), settings, machines, false};
}

TEST(LargestShare, GrowsWithTheRoomAndLessWithWholeCheckpoints) {
  const ShareLimit sliced = limit_on(64, "stdp_synapse");
  EXPECT_THAT(sliced.percent_in(40e9), testing::AllOf(testing::Gt(110), testing::Lt(130)));
  EXPECT_EQ(sliced.percent_in(90e9), 190);
  EXPECT_EQ(limit_on(64, "stdp_synapse", {{"weights-every", "checkpoint"}}).percent_in(90e9), 103);
}

TEST(LargestShare, FitsTheDiskWhetherOrNotOtherMembersOfTheMachineUseIt) {
  const sim::Model model = model_with("stdp_synapse", 10'000);
  Settings settings = settings_from({});
  settings.processes = 64;
  settings.balances = true;
  const test::Scratch scratch;
  const auto percent_beside = [&](Rank launchers) {
    const Group group{.members = 64, .resume_command = {}, .ranks_here = [=](Rank) { return launchers; }};
    return std::lround(100 * largest_share(model, settings, group, scratch.path()).of_any);
  };
  const ShareLimit limit(model, settings, 64, false);
  double room = 1e6;
  while (limit.percent_in(room) < 130) room *= 1.05;
  ASSERT_LT(limit.percent_in(1.3 * room), 190);
  const double rooms = static_cast<double>(free_bytes(scratch.path())) / room;
  if (rooms < 20) GTEST_SKIP() << "the disk is nearly full";
  EXPECT_EQ(percent_beside(1), 190);
  // Other programs may fill or free the disk meanwhile.
  EXPECT_THAT(
      percent_beside(static_cast<Rank>(std::min(rooms, 4e9))),
      testing::AllOf(testing::Ge(limit.percent_in(room / 1.3)), testing::Le(limit.percent_in(1.3 * room))));
}

TEST(LargestShare, UsesTheLittleRoomThatManyMachinesNeedForASlowOnesNeurons) {
  const double largest = limit_on(64, "stdp_synapse").percent_in(24e9) / 100.0;
  EXPECT_LT(largest, 1.05);
  std::vector<Capacity> ranks(64, {1, largest});
  ranks[27].cost = ranks[32].cost = 3.4;
  EXPECT_LT(balance(machines_of(64, 64), ranks)[27], 0.4);
}

TEST(LargestShare, IsLimitedWithoutLearningButNotWhereEachDiskHoldsAll) {
  EXPECT_EQ(limit_on(64, "static_synapse").percent_in(1e6), 103);
  EXPECT_EQ(limit_on(2, "stdp_synapse").percent_in(1e6), 190);
}

}  // namespace
}  // namespace spikemux::launch
