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

TEST(LargeRuns, NameAllRanksOnTheOtherSideOfACut) {
  const LargeRun whole(make_machines(160, 40), {}, [](LargeRun& run) {
    run.start();
    expect_in_time(run.cut_off({7}));
    expect_in_time(run.cut_off(one_in(11, 40, 3)));
    expect_in_time(run.cut_off(one_in(2, 40, 1)));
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

TEST(LargeRuns, NameExactlyTheRanksThatNeverStart) {
  const LargeRun machine(make_machines(160, 4), {},
                         [](LargeRun& run) { expect_in_time(run.start(run.ranks_on({2}))); });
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
