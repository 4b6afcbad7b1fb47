#include "simulation/large/large_run.hpp"

#include <gtest/gtest.h>

#include "support/local_network.hpp"

// Processes that are still running when a script ends are dropped with their stacks.
extern "C" int __lsan_is_turned_off() { return 1; }  // NOLINT(bugprone-reserved-identifier)

namespace spikemux::simulation {
namespace {

using test::make_machines;

void expect_in_time(const Phase& phase) {
  EXPECT_TRUE(phase.has_settled);
  EXPECT_LE(to_seconds(phase.took), 2);
}

std::vector<std::uint32_t> one_in(unsigned odds, std::uint32_t count, std::uint64_t seed) {
  std::vector<std::uint32_t> chosen;
  for (std::uint32_t i = 0; i < count; ++i) {
    if (mix(seed << 32 | i) % odds == 0) chosen.push_back(i);
  }
  return chosen;
}

std::vector<Phase> setup_save_recovery_and_stop(Machine machines) {
  std::vector<Phase> phases;
  const LargeRun whole(make_machines(2 * machines, machines), {}, [&](LargeRun& run) {
    phases = {run.start(), run.save(), run.replace(machines / 3), run.stop()};
  });
  return phases;
}

// With 16 times the machines the logarithm doubles. The bound leaves as much again for the steps in it.
TEST(LargeRuns, CostAMachineLogarithmicallyMuchInEveryPhase) {
  const std::vector<Phase> small = setup_save_recovery_and_stop(16);
  const std::vector<Phase> large = setup_save_recovery_and_stop(256);
  for (std::size_t i = 0; i < small.size(); ++i) {
    SCOPED_TRACE(i);
    EXPECT_TRUE(small[i].has_settled && large[i].has_settled);
    EXPECT_LE(large[i].costs.links, 4 * small[i].costs.links);
    EXPECT_LE(large[i].costs.messages, 4 * small[i].costs.messages);
    EXPECT_LE(large[i].costs.rounds, 4 * small[i].costs.rounds);
  }
}

TEST(LargeRuns, SendNoLongerMessagesInAWaitAmongMoreMachines) {
  const auto mean_bytes = [](Machine machines) {
    Costs costs;
    const LargeRun whole(make_machines(2 * machines, machines), {}, [&](LargeRun& run) {
      run.start();
      costs = run.pause({machines}, 5s).costs;
    });
    return costs.bytes / costs.messages;
  };
  EXPECT_LE(mean_bytes(256), 2 * mean_bytes(16));
}

TEST(LargeRuns, NameAllRanksOnTheOtherSideOfACut) {
  const LargeRun whole(make_machines(160, 40), {}, [](LargeRun& run) {
    run.start();
    expect_in_time(run.cut_off({7}));
    expect_in_time(run.cut_off(one_in(11, 40, 3)));
    expect_in_time(run.cut_off(one_in(2, 40, 1)));
  });
}

void expect_to_find_each_other(Rank processes, Machine machines, const std::vector<Machine>& side) {
  SCOPED_TRACE(testing::PrintToString(side));
  const LargeRun whole(make_machines(processes, machines), {}, [&](LargeRun& run) {
    run.start();
    run.await_done_step(run.ranks_on(side).front());
    expect_in_time(run.cut_off(side, 4s));
  });
}

TEST(LargeRuns, LetTwoMachinesThatAreCutOffTogetherFindEachOther) {
  expect_to_find_each_other(256, 256, {64, 191});
}

TEST(LargeRuns, LetThreeScatteredMachinesFindEachOther) {
  expect_to_find_each_other(256, 256, {27, 109, 198});
}

TEST(LargeRuns, LetFiveScatteredMachinesFindEachOther) {
  expect_to_find_each_other(256, 256, {1, 2, 86, 171, 252});
}

TEST(LargeRuns, LetMachinesWithSeveralProcessesFindEachOther) {
  expect_to_find_each_other(512, 256, {21, 234});
}

TEST(LargeRuns, LetGroupsThatKeepHalfOfTheirNeighboursFindEachOther) {
  std::vector<Machine> racks;
  for (const Machine first : {16, 160}) {
    for (Machine i = 0; i < 16; ++i) racks.push_back(first + i);
  }
  expect_to_find_each_other(256, 256, racks);
}

TEST(LargeRuns, OpenNoLinksForAMachineThatIsCutOffHoweverLongItLasts) {
  const LargeRun whole(make_machines(256, 256), {}, [](LargeRun& run) {
    run.start();
    const std::size_t usual = run.save().costs.links;
    EXPECT_EQ(run.cut_off({100}, 9s).costs.links, usual);
    EXPECT_LE(run.save().costs.links, usual + 16);
    EXPECT_EQ(run.save().costs.links, usual);
  });
}

TEST(LargeRuns, DoNotBelieveTheSmallerSideOfACutWhenItHeals) {
  const LargeRun whole(make_machines(128, 64), {}, [](LargeRun& run) {
    run.start();
    expect_in_time(run.cut_off({5, 6, 7}));
  });
  EXPECT_EQ(whole.named_after_healing(), 0U);
}

TEST(LargeRuns, NameExactlyThePausedRanks) {
  for (const Machine machines : {1, 4, 40}) {
    const LargeRun whole(make_machines(160, machines), {}, [](LargeRun& run) {
      run.start();
      expect_in_time(run.pause({0}));
      expect_in_time(run.pause(one_in(4, 160, 1)));
      expect_in_time(run.pause({159}));
    });
  }
}

TEST(LargeRuns, NameThePausedRankSoonAfterTheirOwnPauses) {
  for (const Machine machines : {2, 40}) {
    const LargeRun whole(make_machines(machines, machines), {}, [&](LargeRun& run) {
      run.start();
      const Phase phase = run.pause_beside_starved(machines - 1, 0);
      EXPECT_TRUE(phase.has_settled);
      EXPECT_LE(to_seconds(phase.took), 2.2) << "it has been awake for 1 s at 1.9 s";
    });
  }
}

TEST(LargeRuns, NameThePausedRankInTimeAfterAShortPauseOfAll) {
  for (const auto& pause : {std::pair(900ms, 1600ms), std::pair(1000ms, 1750ms), std::pair(600ms, 1200ms)}) {
    const LargeRun whole(make_machines(8, 8), {}, [&](LargeRun& run) {
      run.start();
      const Phase phase = run.pause_beside_paused(7, pause.first, pause.second);
      EXPECT_TRUE(phase.has_settled);
      EXPECT_LE(to_seconds(phase.took), 1.9) << "status is refreshed within 0.1 s";
    });
  }
}

TEST(LargeRuns, NameThePausedRankInTimeAfterAShortPauseOfAllWhateverTheNetworksDelays) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const LargeRun whole(make_machines(8, 8), {.seed = seed}, [&](LargeRun& run) {
      run.start();
      const Phase phase = run.pause_beside_paused(7, 600ms + seed % 3 * 200ms, 1200ms + seed % 3 * 275ms);
      EXPECT_TRUE(phase.has_settled) << seed;
      EXPECT_LE(to_seconds(phase.took), 2) << seed;
    });
  }
}

TEST(LargeRuns, KeepHearingOfTheRanksBehindPausedLeaders) {
  for (const Rank each : {14, 24}) {
    const LargeRun whole(make_machines(5 * each, 5), {}, [&](LargeRun& run) {
      run.start();
      expect_in_time(run.pause({0}, 6s));
      expect_in_time(run.pause({0, 3 * each}, 6s));
      expect_in_time(run.pause(one_in(10, 5 * each, 1), 6s));
    });
  }
}

TEST(LargeRuns, NameExactlyThePausedRanksOfLargeMachines) {
  const LargeRun whole(make_machines(160, 2), {}, [](LargeRun& run) {
    run.start();
    expect_in_time(run.pause({0, 80}, 4s));
    expect_in_time(run.pause(one_in(4, 160, 2), 4s));
    expect_in_time(run.pause({0, 1, 80}, 4s, {80}));
  });
}

TEST(LargeRuns, SendNoDatagramAndBlameNobodyElseWhileOneRankIsSlow) {
  const LargeRun whole(make_machines(64, 64), {}, [](LargeRun& run) {
    run.start();
    const std::size_t usual = run.save().costs.links;
    const std::size_t each_interval = run.save().costs.messages;
    EXPECT_LE(run.slow_down(20, 500ms, 6s).costs.messages, 10 * (each_interval + 2 * usual));
    const Phase slow = run.slow_down(20, 2500ms, 6s);
    EXPECT_EQ(slow.took, 0s);
    EXPECT_EQ(slow.costs.datagrams, 0U);
    EXPECT_EQ(slow.costs.links, usual);
  });
}

TEST(LargeRuns, NoticeBlockedDatagramsAndStillNameExactlyTheMissing) {
  const LargeRun whole(make_machines(96, 24), {.blocks_datagrams = true}, [](LargeRun& run) {
    run.start();
    run.slow_down(0, 0s, 2100ms);
    EXPECT_TRUE(run.all_know_that_datagrams_are_blocked());
    expect_in_time(run.pause({4}, 3s));
    expect_in_time(run.cut_off({1, 19}, 3s));
  });
}

TEST(LargeRuns, NameExactlyARankThatIsPausedBeforeDatagramsAreKnownToBeBlocked) {
  const LargeRun whole(make_machines(36, 3), {.blocks_datagrams = true}, [](LargeRun& run) {
    run.start();
    ASSERT_FALSE(run.all_know_that_datagrams_are_blocked());
    expect_in_time(run.pause({12}, 4s));
  });
}

TEST(LargeRuns, LeaveASlowLinkRoomInALongWait) {
  const LargeRun whole(make_machines(32, 32), {}, [](LargeRun& run) {
    run.start();
    for (Machine machine = 0; machine < 32; ++machine)
      run.capacity().limit(machine, {.packets_a_second = machine == 15 ? 115U : 100'000U, .queue = 100});
    EXPECT_LT(run.load_in_long_pause(15, 2), 115);
    EXPECT_TRUE(run.save().has_settled);
  });
}

TEST(LargeRuns, NameNoHealthyRankOnASlowNetwork) {
  for (const Duration delay : {50ms, 70ms, 100ms, 150ms}) {
    const LargeRun whole(make_machines(16, 16), {}, [&](LargeRun& run) {
      run.start();
      run.set_delay(delay);
      run.save();
      EXPECT_EQ(run.named_in_pause(9, 20s), std::set<Rank>{9}) << delay / 1ms << " ms each way";
    });
  }
}

TEST(LargeRuns, KnockEverLessFromAMachineThatHearsNobody) {
  const auto knocks_in = [](Duration cut) {
    Costs costs;
    const LargeRun whole(make_machines(64, 64), {}, [&](LargeRun& run) {
      run.start();
      costs = run.cut_off({20}, cut).costs;
    });
    return costs.datagrams;
  };
  EXPECT_LE(knocks_in(9s), knocks_in(4s) + 5 * 5);
}

TEST(LargeRuns, OutlastTwoCutsWithOneStepBetweenThem) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const LargeRun whole(make_machines(2, 2), {.seed = seed}, [](LargeRun& run) {
      run.start();
      run.save();
      EXPECT_TRUE(run.cut_off_twice({1}, CommunicatorOptions{}.timeout * 2 / 3).has_settled);
    });
  }
}

TEST(LargeRuns, NameExactlyTheRanksThatNeverStart) {
  const LargeRun machine(make_machines(160, 4), {},
                         [](LargeRun& run) { expect_in_time(run.start(run.ranks_on({2}))); });
  const LargeRun leaders(make_machines(160, 4), {}, [](LargeRun& run) {
    expect_in_time(run.start({0, 40, 80, 120}));
  });
  const LargeRun scattered(make_machines(160, 40), {},
                           [](LargeRun& run) { expect_in_time(run.start(one_in(4, 160, 1))); });
}

TEST(LargeRuns, OpenNoFurtherLinksForLateMachinesAndSlowFirstPackets) {
  const auto links_under = [](const Conditions& conditions) {
    Phase last;
    const LargeRun whole(make_machines(72, 36), conditions, [&](LargeRun& run) {
      EXPECT_TRUE(run.start().has_settled);
      EXPECT_TRUE(run.save().has_settled);
      last = run.stop();
    });
    EXPECT_TRUE(last.has_settled);
    return last.costs.links;
  };
  EXPECT_EQ(links_under({.start_spread = 30s, .longest_wake_up = 5s}), links_under({}));
}

}  // namespace
}  // namespace spikemux::simulation
