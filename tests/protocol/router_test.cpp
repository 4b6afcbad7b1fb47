#include <gmock/gmock.h>

#include <atomic>

#include "protocol/group.hpp"
#include "protocol/workload.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;

class Router : public testing::TestWithParam<std::tuple<Size, Routing>> {
 protected:
  static Rank processes() { return std::get<0>(GetParam()).processes; }

  static void run(const std::function<void(Communicator&)>& body) {
    const auto [size, routing] = GetParam();
    run_group(make_machines(size.processes, size.machines), {.routing = routing}, body);
  }

  static void check(const Workload& work, Step intervals = 4) {
    run([&](Communicator& group) {
      SpikeRouter router(group, work.placement);
      router.subscribe({work.wanted(group.rank())});
      for (Step k = 0; k < intervals; ++k) {
        EXPECT_TRUE(work.exchange(router, group.rank(), k));
        EXPECT_EQ(group.liveness().done_step, work.interval(k).first - 1);
      }
      router.close();
      EXPECT_EQ(group.liveness().done_step, work.interval(intervals - 1).last);
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Layouts, Router,
                         testing::Combine(testing::Values(Size{1, 1}, Size{3, 1}, Size{11, 1}, Size{7, 7},
                                                          Size{23, 2}, Size{19, 6}),
                                          testing::Values(Routing::direct, Routing::routed)),
                         [](const auto& info) {
                           const bool direct = std::get<1>(info.param) == Routing::direct;
                           return testing::PrintToString(std::get<0>(info.param)) +
                                  (direct ? "_direct" : "_routed");
                         });

TEST_P(Router, DeliversExactlyWhatIsWanted) {
  for (const unsigned percent : {0, 2, 50, 95, 100}) {
    check({Placement::round_robin(5003, processes()), 15, 2000, percent});
  }
}

TEST_P(Router, KeepsMultiplicitiesAndAnyIntervalLength) {
  check({Placement::round_robin(2, processes()), 1, 600, 80});
  check({Placement::round_robin(1000, processes()), 100'000, 300, 80});
  check({Placement::round_robin(1000, processes()), 3, 0, 80});
}

TEST_P(Router, FollowsACustomPlacement) {
  const auto rank_of = [](SourceId source) { return static_cast<Rank>(source / 100 * 2 % processes()); };
  check({Placement::custom(1500, processes(), rank_of), 10, 1000, 40});
}

TEST_P(Router, CanLeaveUnpackingToTheCaller) {
  run([](Communicator& group) {
    const Workload work{Placement::round_robin(900, group.size()), 15, 300, 92};
    SpikeRouter router(group, work.placement);
    router.subscribe({work.wanted(group.rank())});
    router.begin(work.interval(0), work.fired(group.rank(), 0), {});
    router.complete();
    router.close();
    std::vector<Spike> received;
    for (std::size_t block = 0; block < router.packed_blocks(); ++block) {
      const std::size_t before = received.size();
      router.unpack(block, received);
      EXPECT_LE(received.size() - before, router.packed_count(block));
    }
    EXPECT_TRUE(work.is_right(group.rank(), 0, received));
  });
}

TEST_P(Router, TalliesBallotsAndDeliversAddressedFrames) {
  run([](Communicator& group) {
    const Rank rank = group.rank();
    const Rank size = group.size();
    const Workload work{Placement::round_robin(100, size)};
    const Ballot cast{1U << rank, 100 - rank};
    const Ballot tally{(1U << size) - 1, 101 - size};
    SpikeRouter router(group, work.placement);
    router.subscribe({work.wanted(rank)});
    std::vector<Spike> received;
    EXPECT_EQ(router.exchange({1, 1}, {}, cast, received), tally);

    std::vector<Bytes> outgoing;
    std::vector<Bytes> incoming(1, pattern(0, 9));
    for (Rank to = 0; to < size; ++to) outgoing.push_back(pattern(rank * 50 + to, (rank + to) % 3 * 70));
    EXPECT_EQ(router.exchange_addressed({2, 2}, outgoing, cast, incoming), tally);
    ASSERT_EQ(incoming.size(), size);
    for (Rank from = 0; from < size; ++from) {
      EXPECT_EQ(incoming[from], pattern(from * 50 + rank, (rank + from) % 3 * 70));
    }
  });
}

TEST(RouterTraffic, IsBackToNormalRightAfterABurst) {
  run_group(make_machines(6, 3), {.routing = Routing::routed}, [](Communicator& group) {
    const Workload quiet{Placement::round_robin(600'000, 6), 15, 60};
    SpikeRouter router(group, quiet.placement);
    router.subscribe({quiet.wanted(group.rank())});
    std::vector<Spike> all;
    for (SourceId source = group.rank(); source < 600'000; source += 6) all.push_back({20, source});

    EXPECT_TRUE(quiet.exchange(router, group.rank(), 0));
    const Traffic usual = group.traffic();
    std::vector<Spike> received;
    router.exchange(quiet.interval(1), all, {}, received);
    EXPECT_EQ(received.size(), 600'000);
    const Traffic before = group.traffic();
    EXPECT_TRUE(quiet.exchange(router, group.rank(), 2));
    EXPECT_EQ(group.traffic().messages_sent - before.messages_sent, usual.messages_sent);
    EXPECT_LT(group.traffic().bytes_sent - before.bytes_sent, 2 * usual.bytes_sent);
  });
}

TEST(RouterTraffic, LeavesOutWhatNobodyBeyondWants) {
  for (const Routing routing : {Routing::direct, Routing::routed}) {
    std::array<std::atomic<std::uint64_t>, 2> bytes{};
    for (const unsigned sparse : {0, 1}) {
      run_group(make_machines(16, 8), {.routing = routing}, [&](Communicator& group) {
        const Workload work{Placement::round_robin(20'000, 16), 15, 20'000, sparse ? 1U : 100U};
        SpikeRouter router(group, work.placement);
        router.subscribe({work.wanted(group.rank())});
        EXPECT_TRUE(work.exchange(router, group.rank(), 0));
        bytes[sparse] += group.traffic().bytes_sent;
      });
    }
    EXPECT_LT(bytes[1], bytes[0] / 6);
  }
}

/// The most that any rank sends in an interval, and keeps for subscriptions, in groups of four ranks.
std::pair<std::uint64_t, std::uint64_t> costs_of_areas(Rank processes, SourceId area_size) {
  const Workload work{Placement::blocks(processes * area_size, processes, area_size / 10, 4), 15,
                      processes * 2000};
  std::vector<std::uint64_t> sent(processes);
  std::vector<std::uint64_t> kept(processes);
  run_group(make_machines(processes, processes), {.routing = Routing::routed}, [&](Communicator& group) {
    const Rank rank = group.rank();
    const routing::SourceRanges ranges = areas_heard_by(rank, work.placement, area_size);
    SpikeRouter router(group, work.placement);
    router.subscribe({.ranges = ranges});
    const Traffic before = group.traffic();
    std::vector<Spike> received;
    router.exchange(work.interval(0), work.fired(rank, 0), {}, received);
    sent[rank] = group.traffic().bytes_sent - before.bytes_sent;
    kept[rank] = router.table_bytes();
    router.close();
    std::vector<Spike> expected = work.spikes_where(0, [&](SourceId source) {
      return routing::includes(ranges, {source, source + 1});
    });
    std::ranges::sort(received);
    std::ranges::sort(expected);
    EXPECT_TRUE(received == expected);
  });
  return {std::ranges::max(sent), std::ranges::max(kept)};
}

TEST(RouterTraffic, RangesCostNeitherForEachSourceNorForDistantGroups) {
  const auto [sent, kept] = costs_of_areas(32, 10'000);
  EXPECT_LT(sent, 32 * 2000 / 3) << "a spike takes about a byte";
  EXPECT_EQ(costs_of_areas(32, 1'000'000).second, kept);
}

TEST(RouterTraffic, ABlockIsCutOnlyIfOverAThirdOfItIsUnwanted) {
  for (const SourceId wanted : {3000, 2000}) {
    run_group(make_machines(4, 4), {.routing = Routing::routed}, [&](Communicator& group) {
      SpikeRouter router(group, Placement::round_robin(4000, 4), {.radix = 2});
      const std::vector<SourceRange> ranges = {{0, wanted}};
      router.subscribe({.ranges = ranges});
      std::vector<Spike> received;
      router.exchange({1, 15}, std::vector<Spike>{{1, group.rank()}, {1, 3996 + group.rank()}}, {}, received);
      std::size_t packed = 0;
      for (std::size_t block = 0; block < router.packed_blocks(); ++block)
        packed += router.packed_count(block);
      router.close();
      EXPECT_EQ(received.size(), 4U);
      EXPECT_EQ(packed, wanted == 3000 ? 8U : 5U);  // Its own block is never cut.
    });
  }
}

TEST(RouterStages, TakeTheFramesOfLaterOnesWhileAnEarlierOneIsLate) {
  // Two stages, in pairs: 0 swaps with the late 1, and then with 2, which brings the blocks of 2 and 3.
  std::atomic<bool> has_all_others = false;
  run_group(make_machines(4, 4), {.routing = Routing::routed}, [&](Communicator& group) {
    const Workload work{Placement::round_robin(4000, 4), 15, 300};
    SpikeRouter router(group, work.placement, {.radix = 2});
    router.subscribe({work.wanted(group.rank())});
    while (group.rank() == 1 && !has_all_others) std::this_thread::sleep_for(1ms);
    router.begin(work.interval(0), work.fired(group.rank(), 0), {});
    if (group.rank() == 0) {
      while (router.packed_blocks() < 3) router.relay(true);
      EXPECT_FALSE(router.is_complete());
      has_all_others = true;
    }
    router.complete();
    std::vector<Spike> received;
    for (std::size_t block = 0; block < router.packed_blocks(); ++block) router.unpack(block, received);
    EXPECT_TRUE(work.is_right(group.rank(), 0, received));
    router.close();
  });
}

TEST(RouterStages, SpreadWithinAMachineWhileAnotherIsLate) {
  // Twelve processes on each machine, so that its tree has two levels. One of the third machine's is late.
  constexpr Rank late = 30;
  std::atomic<Rank> served = 0;
  run_group({36, 3}, [&](Communicator& group) {
    const Workload work{Placement::round_robin(36'000, 36), 15, 1000};
    SpikeRouter router(group, work.placement, {.most_held_bytes = 0});
    router.subscribe({work.wanted(group.rank())});
    while (group.rank() == late && served < 24) std::this_thread::sleep_for(1ms);
    router.begin(work.interval(0), work.fired(group.rank(), 0), {.any = group.rank() == late ? 1U : 0U});
    if (group.rank() < 24) {
      while (router.packed_blocks() < 24) router.relay(true);
      ++served;
    }
    EXPECT_EQ(router.complete().any, 1U);
    std::vector<Spike> received;
    for (std::size_t block = 0; block < router.packed_blocks(); ++block) router.unpack(block, received);
    EXPECT_TRUE(work.is_right(group.rank(), 0, received));
    for (Step k = 1; k < 5; ++k) EXPECT_TRUE(work.exchange(router, group.rank(), k));
    router.close();
  });
}

TEST(RouterStages, HubsServeTheirPoolsWhileAnotherIsLate) {
  // Four pools of three machines, with two processes each. The last pool has a late one.
  constexpr Rank late = 19;
  std::atomic<Rank> served = 0;
  run_group({24, 12}, [&](Communicator& group) {
    const Workload work{Placement::round_robin(24'000, 24), 15, 2000, 60};
    SpikeRouter router(group, work.placement, {.most_held_bytes = 0, .hubs = {1, 3, 8, 11}});
    router.subscribe({work.wanted(group.rank())});
    while (group.rank() == late && served < 18) std::this_thread::sleep_for(1ms);
    router.begin(work.interval(0), work.fired(group.rank(), 0), {.any = group.rank() == late ? 1U : 0U});
    if (group.rank() < 18) {
      while (router.packed_blocks() < 16) router.relay(true);
      ++served;
    }
    EXPECT_EQ(router.complete().any, 1U);
    for (Step k = 1; k < 5; ++k) EXPECT_TRUE(work.exchange(router, group.rank(), k));
    router.close();
  });
}

TEST(RouterMisuse, GivesAUsageError) {
  run_group({1, 1}, [](Communicator& group) {
    EXPECT_THROW(SpikeRouter(group, Placement::round_robin(10, 2)), UsageError);
    SpikeRouter router(group, Placement::round_robin(100, 1));
    std::vector<Spike> received;
    EXPECT_THROW(router.exchange({1, 5}, {}, {}, received), UsageError);
    EXPECT_THROW(router.subscribe({std::vector<std::uint64_t>(1)}), UsageError);
  });
}

TEST(RouterMisuse, DifferentPlacementsAreRefused) {
  const auto body = [](Communicator& group) {
    SpikeRouter router(group, Placement::round_robin(100 + group.rank(), 2));
    router.subscribe({std::vector<std::uint64_t>(2)});
  };
  EXPECT_THAT(
      [&] {
        run_group({2, 1}, body);
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr("place their sources differently")));
}

}  // namespace
}  // namespace spikemux::test
