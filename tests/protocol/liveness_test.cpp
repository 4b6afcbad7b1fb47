#include <latch>

#include <gmock/gmock.h>

#include <deque>

#include "protocol/live_run.hpp"

namespace spikemux::test {
namespace {

using testing::AllOf;
using testing::Field;
using testing::HasSubstr;
using testing::Throws;
using testing::ThrowsMessage;
using Ranks = LiveRun::Ranks;

struct Outage {
  const char* name;
  Size size;
  Routing routing;
  Ranks silent;
  friend std::ostream& operator<<(std::ostream& out, const Outage& outage) { return out << outage.name; }
};

class Silence : public testing::TestWithParam<Outage> {
  void SetUp() override {
    if (is_too_slow(GetParam().size)) GTEST_SKIP() << "only in the optimised build";
  }
};

INSTANTIATE_TEST_SUITE_P(
    Of, Silence,
    testing::Values(Outage{"RankZero", {4, 1}, Routing::direct, {0}},
                    Outage{"TwoRelays", {20, 1}, Routing::routed, {3, 11}},
                    Outage{"ALeader", {27, 9}, Routing::routed, {12}},
                    Outage{"AWholeMachine", {27, 9}, Routing::routed, {0, 1, 2}},
                    Outage{"ALeaderAndOneBehindIt", {24, 2}, Routing::routed, {12, 14}},
                    Outage{"TheRootOfALargeMachine", {70, 1}, Routing::routed, {0, 10}},
                    Outage{"MachinesOfALargeRun", {96, 16}, Routing::routed, {6, 7, 8, 9, 10, 11, 48}}),
    testing::PrintToStringParamName());

TEST_P(Silence, StopsAllAtOneStepAndNamesTheMissing) {
  const Outage& outage = GetParam();
  LiveRun run(outage.size, {.routing = outage.routing});
  ASSERT_TRUE(run.advances());
  const Epoch epoch = run[0].epoch;
  for (const Rank rank : outage.silent) run[rank].port.set_isolated(true);

  const Ranks others = run.all_but(outage.silent);
  ASSERT_TRUE(run.agree_on(others, outage.silent));
  const Step done_step = run[others.front()].group.liveness().done_step;
  for (const Rank rank : run.all_but({})) EXPECT_GE(run[rank].received_step, done_step);
  for (const Rank rank : others) EXPECT_LE(run[rank].received_step, done_step + 10);

  for (const Rank rank : outage.silent) run[rank].port.set_isolated(false);
  ASSERT_TRUE(run.advances());
  EXPECT_EQ(run[0].epoch, epoch);
  run.finish();
}

TEST_P(Silence, SpreadsTheHighestSavedStep) {
  const Outage& outage = GetParam();
  LiveRun run(outage.size, {.routing = outage.routing});
  ASSERT_TRUE(run.advances());
  for (const Rank rank : outage.silent) run[rank].port.set_isolated(true);

  const Ranks others = run.all_but(outage.silent);
  for (const Rank rank : others) run[rank].group.share_saved_step(rank);
  const auto knows = [&](Rank rank) { return run[rank].group.liveness().saved_step == others.back(); };
  EXPECT_TRUE(eventually([&] { return std::ranges::all_of(others, knows); }));

  for (const Rank rank : outage.silent) run[rank].port.set_isolated(false);
  run.finish();
}

TEST(Liveness, ARestartedRankIsHeardThoughItsOnlyNeighbourIsSilent) {
  for (const Size size : {Size{10, 5}, Size{72, 24}}) {
    if (is_too_slow(size)) continue;
    LiveRun run(size, {.routing = Routing::direct});
    ASSERT_TRUE(run.advances());
    const Epoch epoch = run[0].epoch;
    const Ranks others = run.all_but({6});
    run[6].port.set_isolated(true);
    ASSERT_TRUE(run.agree_on(others, {6}));
    run[0].group.share_saved_step(30);

    run.start(7);
    ASSERT_TRUE(run.agree_on(others, {6}));
    EXPECT_TRUE(eventually([&] { return run[7].group.liveness().saved_step == 30; }));
    run[6].port.set_isolated(false);
    ASSERT_TRUE(run.advances(epoch));
    EXPECT_EQ(run[0].group.liveness().saved_step, 0);  // the recovery may have gone back behind it
    run.finish();
  }
}

TEST(Liveness, NamesBothEndsOfALinkThatIsCutOneWay) {
  for (const Routing routing : {Routing::direct, Routing::routed}) {
    const Rank end = routing == Routing::direct ? 7 : 3;  // only rank 3 is a neighbour of rank 0
    LiveRun run({9, 9}, {.routing = routing});
    ASSERT_TRUE(run.advances());
    run.network.cut([=](Rank from, Rank to) { return from == end && to == 0; });
    EXPECT_TRUE(run.agree_on(run.all_but({}), {0, end}));
    run.network.heal();
    EXPECT_TRUE(run.advances());
    run.finish();
  }
}

TEST(Liveness, TellsARanksOwnCutLinksFromThoseOfOthers) {
  LiveRun run({4, 4}, {.routing = Routing::direct});
  ASSERT_TRUE(run.advances());
  run.network.cut([](Rank from, Rank to) { return from == 1 && to > 1; });
  const std::vector<Ranks> views{{0}, {1, 2, 3}, {1, 2}, {1, 3}};
  EXPECT_TRUE(run.agree_on(run.all_but({}), {1, 2, 3}));
  for (const Rank rank : run.all_but({}))
    EXPECT_TRUE(eventually([&] { return run[rank].group.liveness().own_view == views[rank]; })) << rank;
  run.network.heal();
  EXPECT_TRUE(run.advances());
  run.finish();
}

TEST(Liveness, EachSideOfAPartitionNamesTheOther) {
  LiveRun run({16, 8});
  ASSERT_TRUE(run.advances());
  const Ranks side{0, 1, 14, 15};
  const auto is_in_side = [=](Rank rank) { return std::count(side.begin(), side.end(), rank) > 0; };
  run.network.cut([=](Rank from, Rank to) { return is_in_side(from) != is_in_side(to); });
  EXPECT_TRUE(run.agree_on(run.all_but(side), side));
  EXPECT_TRUE(run.agree_on(side, run.all_but(side)));
}

TEST(Liveness, APeerThatOnlyTalksIsSilentAndNotBelieved) {
  LiveRun run({8, 8}, {.timeout = 2s});
  ASSERT_TRUE(run.advances());
  run.network.cut([](Rank, Rank to) { return to == 5; });
  const auto timeout = Throws<PeerTimeout>(Field(&PeerTimeout::ranks, Ranks{5}));
  for (const Rank rank : run.all_but({5})) EXPECT_THAT([&] { run[rank].finish(); }, timeout);
  EXPECT_THROW(run[5].finish(), PeerTimeout);
}

TEST(Liveness, WaitsForASlowPeerPastTheTimeout) {
  LiveRun run({12, 4}, {.timeout = 1s});
  ASSERT_TRUE(run.advances());
  run[7].computing = true;
  EXPECT_TRUE(run.agree_on(run.all_but({7}), {7}));
  EXPECT_TRUE(eventually([&] { return run[0].group.liveness().waited > 1500ms; }));
  EXPECT_TRUE(eventually([&] { return run[0].group.liveness().are_only_slow; }));
  run[7].computing = false;
  EXPECT_TRUE(run.advances());
  run.finish();
}

TEST(Liveness, NamesAPeerThatIsSlowInAnEarlyDelivery) {
  LiveRun run({9, 9});
  ASSERT_TRUE(run.advances());
  run[4].delivering = true;
  EXPECT_TRUE(run.agree_on(run.all_but({4}), {4}));
  run[4].delivering = false;
  EXPECT_TRUE(run.advances());
  run.finish();
}

// A machine whose processes all run is evicted only if one of them knows that it holds the others up.
TEST(Liveness, ARankThatIsStuckInItsWaitIsSlowAndKnowsIt) {
  LiveRun run({6, 3}, {.routing = Routing::routed});
  ASSERT_TRUE(run.advances());
  for (const Rank stuck : {2, 3}) {  // a machine's first rank, and the one behind it
    run[stuck].port.set_stuck(true);
    EXPECT_TRUE(eventually([&] { return run[stuck].group.liveness().has_held_up > 1s; }));
    EXPECT_TRUE(run.agree_on(run.all_but({stuck}), {stuck}));
    EXPECT_TRUE(eventually([&] { return run[0].group.liveness().are_only_slow; }));
    run[stuck].port.set_stuck(false);
    ASSERT_TRUE(run.advances());
  }
  run.finish();
}

TEST(Liveness, GivesUpOnASlowPeerAtTheProgressLimit) {
  LiveRun run({6, 3}, {.progress_timeout = 1500ms});
  ASSERT_TRUE(run.advances());
  run[3].computing = true;
  const auto message = AllOf(HasSubstr("no progress"), HasSubstr("rank 3 on host1"), HasSubstr("after step"));
  for (const Rank rank : run.all_but({3})) {
    EXPECT_THAT([&] { run[rank].finish(); }, ThrowsMessage<PeerTimeout>(message));
  }
  EXPECT_TRUE(eventually([&] { return run[3].group.liveness().failed; }));
}

TEST(Liveness, NamesAMachineThatNeverStarts) {
  const Ranks absent{0, 1, 2};
  LiveRun run({15, 5}, {.timeout = 2s}, absent);
  for (const Rank rank : run.all_but(absent)) {
    EXPECT_THAT([&] { run[rank].finish(); }, ThrowsMessage<PeerTimeout>(HasSubstr("ranks 0-2 on host0")));
  }
}

TEST(Liveness, StillNamesASilentPeerWhenAnotherEndsOneWait) {
  FaultyNetwork network(make_machines(3, 3));
  const auto scheduler = make_system_scheduler();
  std::deque<FaultyNetwork::Port> ports;
  std::deque<Communicator> groups;
  for (const Rank rank : {0, 1, 2})
    groups.emplace_back(ports.emplace_back(network, rank), *scheduler, CommunicatorOptions());
  run_threads(3, [&](Rank rank) { groups[rank].join(); });
  ports[2].set_isolated(true);
  std::atomic<bool> has_one = false;
  const std::jthread waiting([&] {
    groups[0].receive(Channel::main, 1);
    has_one = true;
    groups[0].receive(Channel::main, 2);
  });
  EXPECT_TRUE(eventually([&] { return groups[0].liveness().waited > 1500ms; }));
  groups[1].send(Channel::main, 0, {});
  Liveness seen;
  EXPECT_TRUE(eventually([&] { return has_one && !(seen = groups[0].liveness()).waiting_for.empty(); }));
  EXPECT_GT(seen.waited, 1500ms);
  ports[2].set_isolated(false);
  groups[2].send(Channel::main, 0, {});
}

// On a narrow link with a long queue, every probe would wait behind the rest.
TEST(Liveness, ALongCopyBeginsWithLittleUntilThatIsAcknowledged) {
  FaultyNetwork network(make_machines(2, 2));
  const auto scheduler = make_system_scheduler();
  const Bytes copy(2 << 20, std::byte{7});
  std::atomic<std::size_t> bytes_sent = 0;
  std::latch have_joined(2);
  run_threads(2, [&](Rank rank) {
    FaultyNetwork::Port port(network, rank);
    Communicator group(port, *scheduler, {});
    group.join();
    have_joined.arrive_and_wait();
    if (rank == 1) {
      EXPECT_TRUE(group.receive(Channel::checkpoint, 0) == copy);
    } else {
      network.cut([](Rank from, Rank /*to*/) { return from == 1; });
      network.set_mangle([&](const Bytes& message, std::mt19937_64& /*random*/) {
        bytes_sent += message.size();
        return std::vector<Bytes>{message};
      });
      group.send(Channel::checkpoint, 1, copy);
      EXPECT_LT(bytes_sent, 32 << 10);
      network.heal();
    }
    group.leave();
  });
}

TEST(Liveness, ABackgroundChannelTimesOutToo) {
  FaultyNetwork network(make_machines(2, 2));
  const auto scheduler = make_system_scheduler();
  run_threads(2, [&](Rank rank) {
    FaultyNetwork::Port port(network, rank);
    Communicator group(port, *scheduler, {.timeout = 1s});
    group.join();
    if (rank == 0) port.set_isolated(true);
    EXPECT_THROW(group.receive(Channel::checkpoint, 1 - rank), PeerTimeout);
  });
}

TEST(Liveness, StopsAllAndNamesBothEndsOfACutLinkThatNoSpikesTake) {
  for (const Channel channel : {Channel::checkpoint, Channel::record}) {
    LiveRun run({9, 9}, {.routing = Routing::routed});
    ASSERT_TRUE(run.advances());
    run.network.cut([](Rank from, Rank to) { return from == 7 && to == 0; });
    ASSERT_TRUE(run.advances());
    std::jthread copying([&] {
      run[7].group.send(channel, 0, {});
      run[0].group.receive(channel, 7);
    });
    EXPECT_TRUE(run.agree_on(run.all_but({}), {0, 7}));
    run.network.heal();
    copying.join();
    EXPECT_TRUE(run.advances());
    run.finish();
  }
}

TEST(SteadyPath, SendsOnlyFrames) {
  FaultyNetwork network(make_machines(16, 16));
  const auto scheduler = make_system_scheduler();
  constexpr Step intervals = 500;
  run_threads(16, [&](Rank rank) {
    FaultyNetwork::Port port(network, rank);
    Communicator group(port, *scheduler, {});
    group.join();
    const Workload work{Placement::round_robin(100, 16), 1, 5};
    SpikeRouter router(group, work.placement);
    router.subscribe({work.wanted(rank)});
    for (Step k = 0; k < intervals; ++k) EXPECT_TRUE(work.exchange(router, rank, k));
    EXPECT_EQ(group.traffic().messages_sent, 6 * intervals);
    group.leave();
  });
  EXPECT_LT(network.messages(), 16 * 6 * intervals * 11 / 10);
}

}  // namespace
}  // namespace spikemux::test
