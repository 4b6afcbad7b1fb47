#include "launch/rank/move_judge.hpp"

#include <gmock/gmock.h>

#include "launch/judged_run.hpp"
#include "support/known_bugs.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Slowness = JudgedRun::Slowness;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

auto between(double least, double most) { return testing::AllOf(testing::Ge(least), testing::Le(most)); }

Slowness first_is(double slowness) {
  return [slowness](Machine machine, double, double) { return machine == 0 ? slowness : 1; };
}

/// One machine after the other is slow for so long.
Slowness in_turns(Machine machines, double turn_s, double slowness, double begun_s = 0) {
  return [=](Machine machine, double now_s, double) {
    return machine == static_cast<Machine>((now_s + begun_s) / turn_s) % machines ? slowness : 1;
  };
}

/// Of the pace with equal shares.
double gain_in(double seconds, MadeUpCluster cluster, const Slowness& slowness) {
  const double judged = JudgedRun(cluster).go_on(seconds, slowness);
  cluster.judges = false;
  return judged / JudgedRun(cluster).go_on(seconds, slowness);
}

TEST(OwnTimes, GroupsManyIntervalsAndLosesNoTimeBetweenThem) {
  Duration total = 5s;
  OwnTimes times(64, total);
  const auto samples_of = [&](int intervals) {
    for (; intervals > 0; --intervals) {
      total += 1ms;
      times.count([&] { return total; });
    }
    return times.take(total);
  };
  EXPECT_THAT(samples_of(30), testing::AllOf(SizeIs(30), Each(0.001F)));
  EXPECT_THAT(samples_of(800), testing::AllOf(SizeIs(100), Each(testing::FloatEq(0.008F))));
  EXPECT_THAT(samples_of(2), ElementsAre(0.002F));
}

TEST(MoveJudge, APeriodEndsWithinSecondsUnlessItHasFewIntervals) {
  EXPECT_TRUE(is_period_over(3s, 40));
  EXPECT_TRUE(is_period_over(1s, 1000));
  EXPECT_FALSE(is_period_over(1s, 40));
  EXPECT_FALSE(is_period_over(500ms, 100'000));
  EXPECT_FALSE(is_period_over(5s, 2));
}

TEST(MoveJudge, MovesSoonerWhereThatIsCheap) {
  const auto waits_s = [](MoveCost cost, double calm_s) {
    JudgedRun run({.move = cost});
    run.go_on(calm_s, first_is(1));
    run.go_on(200, first_is(2.5));
    return run.moves_s.at(0) - calm_s;
  };
  EXPECT_THAT(waits_s({1, 0}, 100), between(12, 19));
  EXPECT_THAT(waits_s({6, 0}, 100), between(15, 30));
  EXPECT_THAT(waits_s({6, 0}, 0), between(15, 22));
  EXPECT_THAT(waits_s({10, 20}, 0), between(80, 90));
}

TEST(MoveJudge, OneMoveBringsTwoSlowMachinesOfSixteenNearTheIdeal) {
  JudgedRun run({.machines = 16, .network_s = 0, .largest_share = 1.13, .move = {15, 40}});
  const Slowness two = [](Machine machine, double, double) { return machine % 8 == 3 ? 2.5 : 1; };
  run.go_on(200, two);
  EXPECT_GT(run.go_on(400, two), 0.9 * (14.8 / 16) / 0.04);
  EXPECT_THAT(run.moves_s, SizeIs(1));
}

TEST(MoveJudge, AnErraticMachineGetsLessThanASteadyOneThatIsAsSlow) {
  JudgedRun run({.machines = 32});
  run.go_on(60, [&](Machine machine, double, double) {
    return machine == 0 ? 1.5 : machine == 1 ? (run.draw() > 1.25 ? 5.5 : 1) : 1;
  });
  EXPECT_LT(run.shares[1], run.shares[0] / 2);
  EXPECT_THAT(run.shares[0], between(0.5, 0.7));
}

TEST(MoveJudge, MakesNoMoveThatTheRestOfTheRunWouldNotRepay) {
  const auto moves_in = [](double length_s, double sending_s) {
    JudgedRun run({.move = {20, sending_s}, .length_s = length_s});
    run.go_on(length_s, first_is(2.5));
    return run.moves_s.size();
  };
  EXPECT_EQ(moves_in(110, 0), 0);
  EXPECT_EQ(moves_in(160, 0), 1);
  EXPECT_EQ(moves_in(160, 40), 0) << "the weights would arrive too late";
}

TEST(MoveJudge, ASmallLossOfManyMinutesDoesNotHideANewLargeOne) {
  JudgedRun run({.machines = 2, .move = {200, 0}, .length_s = 1e5});
  run.go_on(600, first_is(1.2));
  ASSERT_THAT(run.moves_s, IsEmpty());
  run.go_on(1000, first_is(4));
  EXPECT_THAT(run.moves_s, ElementsAre(between(1000, 1400)));
}

TEST(MoveJudge, MakesNoReturnThatTheRestOfTheRunWouldNotRepay) {
  const auto moves_in = [](double length_s) {
    JudgedRun run({.machines = 16, .length_s = length_s});
    run.go_on(45, first_is(12));
    run.go_on(length_s - 45, first_is(1));
    return run.moves_s.size();
  };
  EXPECT_EQ(moves_in(75), 1);
  EXPECT_EQ(moves_in(150), 1) << "it is due, but only 20 s are left";
  EXPECT_EQ(moves_in(300), 2);
}

TEST(MoveJudge, SlownessInTurnsOfTwelveSecondsNeverMoves) {
  JudgedRun run({.machines = 2, .interval_s = 0.1, .move = {10, 0}});
  run.go_on(60'000, in_turns(2, 12, 2));
  EXPECT_THAT(run.moves_s, IsEmpty());
}

TEST(MoveJudge, NoiseMovesNothing) {
  for (const Machine machines : {2, 4, 32}) {
    JudgedRun run({.machines = machines, .noise = 0.3, .move = {0.5, 0}});
    run.go_on(machines == 2 ? 35'000 : 1500, first_is(1));
    EXPECT_THAT(run.moves_s, IsEmpty()) << machines;
  }
}

TEST(MoveJudge, ALoadOfSomeSecondsMovesNothingHoweverCheapAMoveSeems) {
  const MadeUpCluster cluster{.interval_s = 0.001, .network_s = 0, .move = {3, 0}, .guessed_part = 0.1};
  const Slowness once = [](Machine machine, double now_s, double) {
    return machine == 0 && now_s > 20 && now_s < 30 ? 4 : 1;
  };
  for (const Slowness& slowness : {once, in_turns(4, 1, 4), in_turns(4, 4, 4)}) {
    JudgedRun run(cluster);
    run.go_on(120, slowness);
    EXPECT_THAT(run.moves_s, IsEmpty());
  }
  for (const double turn_s : {8, 15, 30})
    EXPECT_GT(gain_in(600, cluster, in_turns(4, turn_s, 4)), 0.95) << turn_s;
}

TEST(MoveJudge, ASlowMachineThatChangesEveryMinuteCostsAtMostFivePercent) {
  for (const MoveCost cost : {MoveCost{1, 0}, {3, 3}, {5, 10}, {10, 15}, {30, 40}}) {
    for (const double begun_s : {0, 20, 40}) {
      const MadeUpCluster cluster{.machines = 16, .largest_share = 1.13, .move = cost};
      EXPECT_GT(gain_in(600, cluster, in_turns(16, 60, 2.5, begun_s)), 0.95) << cost.lost_s << " " << begun_s;
    }
  }
}

TEST(MoveJudge, ASlownessThatEndsWithTheFirstMoveCostsAtMostFivePercent) {
  const double gain = gain_in(150, {.move = {4, 1}}, in_turns(4, 60, 2.5, 40));
  SKIP_AS_OPEN_BUG(2870, gain, between(0.7, 0.95));
}

TEST(MoveJudge, MovesButTheFirstTakeAtMostFivePercentWhateverWasGuessed) {
  JudgedRun run({.machines = 8, .move = {20, 0}, .guessed_part = 0.01});
  run.go_on(5000, in_turns(8, 200, 10));
  ASSERT_GT(run.moves_s.size(), 5);
  for (std::size_t nth = 1; nth < run.moves_s.size(); ++nth) EXPECT_LE(20.0 * nth, 0.05 * run.moves_s[nth]);
}

TEST(MoveJudge, ARecoveredMachineGetsItsShareBackAfterEachSlowSpell) {
  for (const Machine machines : {4, 16, 64}) {
    for (const double fixed_work : {0.05, 0.2}) {
      SCOPED_TRACE(testing::Message() << machines << " " << fixed_work);
      JudgedRun run({.machines = machines, .interval_s = 0.1, .fixed_work = fixed_work});
      for (std::size_t spell = 1; spell <= (machines < 64 ? 5 : 2); ++spell) {
        if (spell > 1)
          run.go_on(70 * machines, first_is(1));  // The last return earns what its end will cost.
        run.go_on(45, first_is(12));
        ASSERT_LT(run.shares[0], 0.03);
        run.go_on(machines == 4 ? 90 : 30 + 6 * machines, first_is(1));  // Four are late: bug 2960.
        EXPECT_THAT(run.shares, Each(1));
        EXPECT_THAT(run.moves_s, SizeIs(2 * spell));
      }
    }
  }
}

TEST(MoveJudge, EqualMachinesGetEqualSharesAfterUnevenOnes) {
  for (const Shares& first : {Shares{0.81, 1.18, 0.95, 1.06}, Shares{0.9, 1.1, 1, 1}}) {
    JudgedRun run({.fixed_work = 0.2, .first = first});
    run.go_on(5000, first_is(1));
    EXPECT_THAT(run.shares, Each(1));
    EXPECT_THAT(run.moves_s, ElementsAre(testing::Lt(90)));
  }
}

TEST(MoveJudge, OnlyFewerCoresOrALastingSlownessLeaveUnevenShares) {
  constexpr double always = 1000;
  struct Case {
    Worker workers;  ///< The other machines have eight.
    double slowness;
    double slow_s;  ///< From the start.
    double first_share, last_share;
    std::size_t moves;
  };
  const std::vector<Case> cases{
      {8, 1, 0, 1, 1, 0},       {8, 10, 3, 1, 1, 0},      {8, 10, 10, 1, 1, 0},
      {8, 2, 8, 1, 1, 0},       {8, 3, 30, 1, 1, 2},      {8, 2, always, 1, 0.42, 1},
      {4, 1, 0, 0.42, 0.42, 0}, {4, 3, 3, 0.42, 0.42, 0}, {2, 1, 0, 0.1, 0.1, 0}};
  for (const Case& each : cases) {
    SCOPED_TRACE(&each - cases.data());
    std::vector<Capacity> ranks(8, capacity_of(8, 1.5));
    ranks[0] = capacity_of(each.workers, 1.5);
    // A machine of two workers would vary by 7.5%, and so rightly get less than its cores suggest.
    const double noise = each.workers == 2 ? 0.012 : 0.03;
    JudgedRun run(
        {.machines = 8, .fixed_work = 0.2, .noise = noise, .first = balance(machines_of(8, 8), ranks)});
    EXPECT_NEAR(run.shares[0], each.first_share, 0.01);
    run.go_on(always, [&](Machine machine, double now_s, double) {
      return machine > 0 ? 1 : 8.0 / each.workers * (now_s < each.slow_s ? each.slowness : 1);
    });
    EXPECT_THAT(run.moves_s, SizeIs(each.moves));
    EXPECT_NEAR(run.shares[0], each.last_share, each.last_share == 1 ? 0 : 0.05);
  }
}

TEST(MoveJudge, ASlowMachineIsTriedEverMoreRarely) {
  const Slowness fast_only_when_idle = [](Machine machine, double, double share) {
    return machine > 0 || share < 0.1 ? 1.0 : 12.0;
  };
  const auto expect_rare = [](Machine machines, const Slowness& slowness, std::size_t most_early) {
    JudgedRun run({.machines = machines, .interval_s = 1.5});
    run.go_on(5000, slowness);
    const std::size_t early = run.moves_s.size();
    run.go_on(5000, slowness);
    EXPECT_LE(early, most_early) << machines;
    EXPECT_LE(run.moves_s.size(), early + 2) << machines;
  };
  for (const Machine machines : {4, 16}) {
    for (const double slowness : {2, 3, 5, 12}) expect_rare(machines, first_is(slowness), 9);
    expect_rare(machines, fast_only_when_idle, 11);
  }
}

TEST(MoveJudge, ASlowMachineWaitsForNoTrialOfAnother) {
  JudgedRun run({.machines = 8, .move = {1, 0}});
  const auto with_second = [](double slowness) {
    return [slowness](Machine machine, double, double share) {
      return machine == 0 && share > 0.1 ? 12 : machine == 1 ? slowness : 1;
    };
  };
  run.go_on(1500, with_second(1));
  run.go_on(30, with_second(1.6));
  EXPECT_LT(run.shares[0], 0.1);
  EXPECT_LT(run.shares[1], 0.8);
}

TEST(MoveJudge, AnIdleHubGetsNoReturn) {
  JudgedRun run({.machines = 16, .hubs = {8}});
  run.go_on(2000, first_is(20));
  EXPECT_LT(run.shares[8], 0.1);
  EXPECT_THAT(run.moves_s, SizeIs(1));
}

// Each of these demands the time in its name, and pins the time that it takes.

TEST(LateJudge, AMachineThatStaysSlowShedsWithinAMinuteHoweverDearTheMove) {
  JudgedRun run({.machines = 2, .move = {100, 0}});
  run.go_on(1000, first_is(2));
  SKIP_AS_OPEN_BUG(2960, run.moves_s, ElementsAre(between(60, 500)));
}

TEST(LateJudge, ANewLargeLossAfterASmallOneIsAnsweredWithin24Seconds) {
  JudgedRun run({.machines = 2, .move = {200, 0}, .length_s = 1e5});
  run.go_on(600, first_is(1.2));
  run.go_on(1000, first_is(4));
  SKIP_AS_OPEN_BUG(2960, run.moves_s, ElementsAre(between(600 + 24, 600 + 760)));
}

TEST(LateJudge, TwoRobbedMachinesOfTheTargetsSixtyFourShedWithin20Seconds) {
  JudgedRun run({.machines = 64,
                 .interval_s = 0.0125,
                 .network_s = 0.055,
                 .largest_share = 1.05,
                 .move = {35, 90},
                 .length_s = 4000});
  run.go_on(600, [](Machine machine, double, double) { return machine == 27 || machine == 32 ? 3.6 : 1; });
  EXPECT_THAT((std::array{run.shares[27], run.shares[32]}), Each(testing::Lt(0.4)));
  SKIP_AS_OPEN_BUG(2960, run.moves_s, ElementsAre(between(20, 310)));
}

TEST(LateJudge, ClearDifferencesAmongLesserOnesAreFollowedWithin40Seconds) {
  JudgedRun run({.machines = 8, .move = {100, 0}});
  run.go_on(600, [](Machine machine, double, double) {
    return std::array{1.0, 0.8, 2.0, 1.25, 1.0, 0.85, 1.8, 1.15}[machine];
  });
  EXPECT_THAT((std::array{run.shares[2], run.shares[6]}), Each(testing::Lt(0.6)));
  SKIP_AS_OPEN_BUG(2960, run.moves_s, ElementsAre(between(40, 400)));
}

TEST(LateJudge, ARecoveredMachineOfFourGetsItsShareBackWithin54Seconds) {
  JudgedRun run({.interval_s = 0.1});
  run.go_on(45, first_is(12));
  const double recovered_s = run.now_s;
  run.go_on(200, first_is(1));
  SKIP_AS_OPEN_BUG(2960, run.moves_s.at(1) - recovered_s, between(54, 90));
}

TEST(LateJudge, AMachineOfSixteenGetsItsShareBackWithin126SecondsAfterASecondSpell) {
  JudgedRun run({.machines = 16, .interval_s = 0.1});
  run.go_on(45, first_is(12));
  run.go_on(126, first_is(1));
  run.go_on(45, first_is(12));
  const double recovered_s = run.now_s;
  run.go_on(1000, first_is(1));
  SKIP_AS_OPEN_BUG(2960, run.moves_s.at(3) - recovered_s, between(126, 245));
}

TEST(LateJudge, EqualMachinesGetEqualSharesWithinAMinute) {
  JudgedRun run({.fixed_work = 0.2, .first = {0.81, 1.18, 0.95, 1.06}});
  run.go_on(200, first_is(1));
  SKIP_AS_OPEN_BUG(2960, run.moves_s, ElementsAre(between(60, 90)));
}

}  // namespace
}  // namespace spikemux::launch
