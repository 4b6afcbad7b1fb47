#include <gmock/gmock.h>

#include "protocol/live_run.hpp"

namespace spikemux::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Epochs, ARestartWithAnEmptyDiskBeginsALaterOne) {
  LiveRun run({14, 5});
  ASSERT_TRUE(run.advances());
  for (const Rank rank : {0, 13, 3, 0}) {
    const Epoch before = run[1].epoch;
    run.start(rank);
    ASSERT_TRUE(run.advances(before));
  }
  run.finish();
}

TEST(Epochs, AreLaterThanTheNewestDisk) {
  LiveRun run({6, 2}, {}, {4});
  const Epoch on_disk = Epoch{77} << 50;
  run.start(4, on_disk);
  EXPECT_TRUE(run.advances(on_disk));
  run.finish();
}

TEST(Epochs, SurviveRestartsAtAnyMoment) {
  for (const Routing routing : {Routing::direct, Routing::routed}) {
    LiveRun run({11, 4}, {.routing = routing});
    std::mt19937_64 random(5);
    for (int burst = 0; burst < 6; ++burst) {
      for (int i = 0; i < 5; ++i) {
        run.start(random() % 11);
        std::this_thread::sleep_for(random() % 4 * (random() % 1000) * 1us);
      }
      ASSERT_TRUE(run.advances());
    }
    run.finish();
  }
}

TEST(Epochs, CanBeEndedByAnyProcess) {
  LiveRun run({7, 3});
  ASSERT_TRUE(run.advances());
  const Epoch before = run[0].epoch;
  run[6].group.end_epoch();
  EXPECT_TRUE(run.advances(before));
  run.finish();
}

TEST(Epochs, AReplacedProcessThatWakesFailsAlone) {
  LiveRun run({8, 4});
  ASSERT_TRUE(run.advances());
  const Epoch first = run[0].epoch;
  LiveProcess& stale = *run.start(2);
  ASSERT_TRUE(run.advances(first));
  const Epoch second = run[0].epoch;

  stale.port.set_isolated(false);
  EXPECT_THAT([&] { stale.finish(); }, ThrowsMessage<Fault>(HasSubstr("taken over rank 2")));
  stale.group.abort(3, "as any host would");
  EXPECT_TRUE(run.advances());
  EXPECT_EQ(run[0].epoch, second);
  run.finish();
}

TEST(Epochs, AProcessThatWasReplacedBeforeItJoinedFailsAlone) {
  const CommunicatorOptions earlier{.launchers = {5, 4, 5, 5}};
  LiveRun run({8, 4}, {.launchers = {5, 5, 5, 5}});
  ASSERT_TRUE(run.advances());
  const Epoch epoch = run[0].epoch;
  LiveProcess sleeper(run.network, 2, earlier);
  EXPECT_THAT([&] { sleeper.finish(); }, ThrowsMessage<Fault>(HasSubstr("taken over rank 2")));
  EXPECT_TRUE(run.advances());
  EXPECT_EQ(run[0].epoch, epoch);
  run.finish();
}

TEST(Epochs, AReplacedLeaderTakesTheOthersOfItsLauncherWithIt) {
  const CommunicatorOptions earlier{.timeout = 5s, .launchers = {5, 4}};
  LiveRun run({4, 2}, {.launchers = {5, 5}}, {3});
  const auto is_remote = [](Rank from, Rank to) { return from / 2 != to / 2; };
  ASSERT_TRUE(eventually([&] { return !run[0].group.liveness().waiting_for.empty(); }));
  run.network.cut(is_remote);
  run[2].port.set_isolated(true);
  LiveProcess leader(run.network, 2, earlier);
  LiveProcess follower(run.network, 3, earlier);
  ASSERT_TRUE(eventually([&] { return !follower.group.liveness().waiting_for.empty(); }));

  run.network.cut([](Rank from, Rank to) { return from == 3 || (to == 3 && from != 2); });
  run[2].port.set_isolated(false);
  EXPECT_THAT([&] { follower.finish(); }, ThrowsMessage<Fault>(HasSubstr("taken over rank 3")));
}

TEST(Epochs, TheTimeoutOfAProcessThatNeverJoinedDoesNotEndALaterCommand) {
  LiveRun run({2, 2}, {.launchers = {5, 0}}, {0, 1});
  LiveProcess sleeper(run.network, 1, {.timeout = 300ms, .launchers = {4, 4}});
  EXPECT_THROW(sleeper.finish(), PeerTimeout);
  run.start(0);
  std::this_thread::sleep_for(600ms);
  ASSERT_FALSE(run[0].group.liveness().failed);
  run.options.launchers = {5, 5};
  run.start(1);
  EXPECT_TRUE(run.advances());
  run.finish();
}

TEST(Epochs, ADiskTellsASleeperThatItWasReplacedThoughNoProcessKnows) {
  LiveRun run({2, 2});
  ASSERT_TRUE(run.advances());
  const Epoch first = run[0].epoch;
  LiveProcess& sleeper = *run.start(1);
  ASSERT_TRUE(run.advances(first));
  const Epoch second = run[0].epoch;
  run[1].port.set_isolated(true);
  run.start(0, second);

  sleeper.port.set_isolated(false);
  ASSERT_TRUE(eventually([&] { return sleeper.group.liveness().failed || sleeper.epoch > first; }));
  ASSERT_EQ(sleeper.epoch, first);
  run[1].port.set_isolated(false);
  EXPECT_TRUE(run.advances(second));
  run.finish();
}

/// The last of the many epochs of a job with an earlier launcher.
Epoch epoch_of_an_earlier_job() {
  FaultyNetwork network(make_machines(1, 1));
  FaultyNetwork::Port port(network, 0);
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  Communicator group(port, *scheduler, {.launchers = {Epoch{1} << 40}});
  for (int recovery = 0; recovery < 20; ++recovery) group.join();
  return group.join();
}

TEST(Epochs, ADiskThatReturnsWithAnEpochThatAllOthersHadLostDismissesNobody) {
  const Epoch lost = epoch_of_an_earlier_job();
  LiveRun run({2, 2}, {.launchers = {Epoch{1} << 41, 1}});
  ASSERT_TRUE(run.advances());
  const Epoch first = run[1].epoch;
  run.start(0, lost);
  ASSERT_TRUE(eventually([&] { return run[1].group.liveness().failed || run[1].epoch > first; }));
  ASSERT_FALSE(run[1].group.liveness().failed);
  EXPECT_TRUE(run.advances(first));
  run.finish();
}

TEST(Epochs, ALaterAttendanceDismissesOnlyIfItIsOfTheSameMachines) {
  const auto scheduler = make_system_scheduler();
  const auto join_beside_attendance_of = [&](const std::string& name) {
    LocalNetwork own_network(Machines({"own"}, {0}));
    LocalNetwork other_network(Machines({name}, {0}));
    const std::array transports{own_network.attach(0), other_network.attach(0)};
    Communicator own(*transports[0], *scheduler, {.launchers = {5}});
    Communicator other(*transports[1], *scheduler, {.launchers = {6}});
    const Epoch later = other.join(own.join());
    own.join(later, 0, other.attendance());
  };
  EXPECT_NO_THROW(join_beside_attendance_of("evicted"));
  EXPECT_THAT([&] { join_beside_attendance_of("own"); }, ThrowsMessage<Fault>(HasSubstr("taken over")));
}

TEST(Epochs, ALaterLauncherTakesOverFromALivingOneAtOnce) {
  LiveRun run({4, 4}, {.launchers = {5, 5, 5, 5}});
  ASSERT_TRUE(run.advances());
  const Epoch epoch = run[0].epoch;
  LiveProcess successor(run.network, 2, {.launchers = {0, 0, 6, 0}});
  EXPECT_THAT([&] { run[2].finish(); }, ThrowsMessage<Fault>(HasSubstr("taken over rank 2")));
  EXPECT_TRUE(eventually([&] { return successor.received_step > 0; }));
  EXPECT_GT(successor.epoch, epoch);
}

TEST(Epochs, AProcessOfAnotherRunIsIgnored) {
  LiveRun run({4, 2}, {.run = 1});
  ASSERT_TRUE(run.advances());
  const Epoch epoch = run[0].epoch;
  LiveProcess stranger(run.network, 2, {.run = 2, .timeout = 300ms});
  EXPECT_THROW(stranger.finish(), PeerTimeout);
  EXPECT_EQ(run[0].epoch, epoch);
  run.finish();
}

TEST(Abort, ReachesAllWithItsCodeAndReason) {
  LiveRun run({10, 5});
  ASSERT_TRUE(run.advances());
  run[9].group.abort(2, "bad input");
  for (const Rank rank : run.all_but({})) {
    try {
      run[rank].finish();
      ADD_FAILURE() << "rank " << rank << " went on";
    } catch (const PeerAborted& error) {
      EXPECT_EQ(error.rank, 9);
      EXPECT_EQ(error.code, 2);
      EXPECT_THAT(error.what(), HasSubstr("bad input"));
    }
  }
}

TEST(Abort, WorksBeforeJoining) {
  const auto scheduler = make_system_scheduler();
  run_ranks(make_machines(9, 3), [&](Transport& transport) {
    Communicator group(transport, *scheduler, {});
    if (group.rank() == 4) return group.abort(2, "no memory");
    EXPECT_THROW(group.join(), PeerAborted);
  });
}

TEST(Streams, GetThroughLossDuplicationAndDamage) {
  LiveRun run({5, 3});
  run.network.set_mangle([](const Bytes& message, std::mt19937_64& random) {
    Bytes damaged = message;
    damaged[random() % damaged.size()] ^= std::byte{1} << random() % 8;
    const std::uint64_t draw = random() % 40;
    if (draw == 0) return std::vector<Bytes>{damaged};
    if (draw < 10) return std::vector<Bytes>{damaged, message, message};
    return std::vector<Bytes>{message};
  });
  ASSERT_TRUE(run.advances());
  const Epoch epoch = run[0].epoch;
  const Bytes bulk = pattern(3, 3'000'000);
  run[1].group.send(Channel::checkpoint, 4, bulk);
  EXPECT_TRUE(run[4].group.receive(Channel::checkpoint, 1) == bulk);
  EXPECT_EQ(run[0].epoch, epoch);
  run.finish();
}

}  // namespace
}  // namespace spikemux::test
