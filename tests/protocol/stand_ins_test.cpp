#include "spikemux/stand_ins.hpp"

#include <gtest/gtest.h>

#include "protocol/group.hpp"
#include "protocol/workload.hpp"

namespace spikemux {
namespace {

constexpr SourceId sources = 1000;

struct LoneRouter {
  LoneRouter(const Machines& machines, Rank rank, Routing routing)
      : others(machines, rank),
        communicator(others.transport(), *scheduler, {.routing = routing, .stand_ins = &others}),
        router(communicator, Placement::round_robin(sources, machines.processes())) {
    communicator.join();
    router.subscribe({std::vector<std::uint64_t>(sources / 64 + 1, ~std::uint64_t{0})});
  }

  std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  StandIns others;
  Communicator communicator;
  SpikeRouter router;
};

std::vector<Spike> spikes_at(Step step) {
  std::vector<Spike> spikes;
  for (SourceId source = step % 7; source < sources; source += 7) spikes.push_back({step, source});
  return spikes;
}

void expect_all_spikes(const Machines& machines, Rank rank, Routing routing, Step steps) {
  LoneRouter lone(machines, rank, routing);
  for (Step step = 1; step <= steps; ++step) lone.others.prepare({step, step}, spikes_at(step));
  std::vector<Spike> received;
  for (Step step = 1; step <= steps; ++step) {
    std::vector<Spike> own = spikes_at(step);
    std::erase_if(own, [&](Spike spike) { return spike.source % machines.processes() != rank; });
    lone.others.release(step);
    lone.router.exchange({step, step}, own, {}, received);
    std::ranges::sort(received);
    ASSERT_EQ(received, spikes_at(step)) << "rank " << rank << " of " << machines.processes();
  }
  lone.router.close();
  EXPECT_EQ(lone.others.prepared_bytes(), 0);
}

TEST(StandIns, CanReplaceTheRanksOwnSpikes) {
  LoneRouter lone(Machines::in_blocks(std::vector<std::string>(3), 3), 1, Routing::direct);
  for (Step step = 1; step <= 3; ++step) lone.others.prepare({step, step}, spikes_at(step), true);
  std::vector<Spike> received;
  for (Step step = 1; step <= 3; ++step) {
    lone.others.release(step);
    lone.router.exchange({step, step}, std::vector<Spike>{{step, 4}}, {}, received);
    std::ranges::sort(received);
    EXPECT_EQ(received, spikes_at(step));
  }
}

TEST(StandIns, EveryRankOfEveryPlanGetsEachSpikeOnce) {
  for (const auto& [processes, machines] : {std::pair{1, 1}, {3, 3}, {23, 1}, {23, 23}, {70, 1}, {70, 3}}) {
    for (Rank rank = 0; rank < static_cast<Rank>(processes); ++rank) {
      for (const Routing routing : {Routing::automatic, Routing::direct, Routing::routed})
        expect_all_spikes(test::make_machines(processes, machines), rank, routing, 2);
    }
  }
}

TEST(StandIns, SendAndWantWhatRealPeersWould) {
  constexpr SourceId area_size = 10'000;
  const test::Workload work{Placement::blocks(22 * area_size, 22, 700, 4), 15, 200'000};
  const auto wishes = [&](Rank rank) { return test::areas_heard_by(rank, work.placement, area_size); };
  const std::vector<Spike> all = work.spikes_where(0, [](SourceId) { return true; });
  // What it keeps for its filters, and the spikes that it has got and that it delivers.
  const auto play = [&](Communicator& communicator, StandIns* others) {
    SpikeRouter router(communicator, work.placement);
    router.subscribe({.ranges = wishes(communicator.rank())});
    if (others != nullptr) {
      others->prepare(work.interval(0), all);
      others->release(work.interval(0).last);
    }
    std::vector<Spike> received;
    router.exchange(work.interval(0), work.fired(communicator.rank(), 0), {}, received);
    double packed = 0;
    for (std::size_t block = 0; block < router.packed_blocks(); ++block)
      packed += static_cast<double>(router.packed_count(block));
    router.close();
    return std::tuple(router.table_bytes(), packed, received.size());
  };
  for (const Machines& machines : {test::make_machines(22, 22), test::make_machines(22, 5)}) {
    test::run_group(machines, {}, [&](Communicator& real) {
      const auto [table_bytes, packed, delivered] = play(real, nullptr);
      const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
      StandIns others(machines, real.rank(), wishes);
      Communicator lone(others.transport(), *scheduler, {.stand_ins = &others});
      lone.join();
      const auto played = play(lone, &others);
      EXPECT_EQ(std::get<0>(played), table_bytes);
      EXPECT_NEAR(std::get<1>(played), packed, 0.05 * packed) << "real relays pass a little more";
      EXPECT_EQ(std::get<2>(played), delivered);
    });
  }
}

TEST(StandIns, AcknowledgeSoThatTheRankNeverRunsOutOfRoom) {
  expect_all_spikes(test::make_machines(2, 2), 1, Routing::automatic, 5000);
}

TEST(StandIns, AnExchangeWithoutFramesThrowsInsteadOfHanging) {
  LoneRouter lone(test::make_machines(4), 0, Routing::automatic);
  std::vector<Spike> received;
  EXPECT_THROW(lone.router.exchange({1, 1}, {}, {}, received), UsageError);
}

TEST(StandIns, LetTheRankLeave) {
  LoneRouter lone(test::make_machines(4, 2), 0, Routing::automatic);
  EXPECT_NO_THROW(lone.communicator.leave());
}

}  // namespace
}  // namespace spikemux
