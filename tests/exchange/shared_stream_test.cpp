// All exchanges of a communicator share one stream of frames. None may take another's, or an earlier try's.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <numeric>
#include <random>
#include <thread>

#include "protocol/group.hpp"
#include "spikemux/dispatcher.hpp"

namespace spikemux::test {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr Interval interval{1, 15};

/// Each process has one source, with one synapse on every process.
struct AllToAll {
  explicit AllToAll(Communicator& communicator, Compression compression = Compression::automatic)
      : rank(communicator.rank()),
        exchange(communicator, *workers,
                 {.placement = Placement::round_robin(communicator.size(), communicator.size()),
                  .compression = compression}) {
    std::vector<SourceId> sources(communicator.size());
    std::iota(sources.begin(), sources.end(), 0);
    std::vector<Slot> slots(sources.size());
    exchange.count(0, 0, sources);
    exchange.assign_slots();
    dispatcher.emplace(exchange).place(0, 0, sources, slots);
    exchange.finish();
    exchange.connect();
  }

  void begin(Step step) { exchange.begin_exchange(interval, std::array{Spike{step, rank}}); }
  std::vector<Step> deliver() {
    std::vector<Step> steps;
    dispatcher.value().deliver(0, [&](SynapseType, Slot, Step step) { steps.push_back(step); });
    exchange.end_exchange();
    return steps;
  }
  void cancel() { exchange.cancel_exchange(std::make_exception_ptr(Error("the host failed"))); }

  Rank rank;
  std::unique_ptr<Workers> workers = make_thread_pool(1);
  Exchange exchange;
  std::optional<Dispatcher> dispatcher;
};

TEST(SharedStream, OneExchangeClosesWhileAnotherIsStillToBeDelivered) {
  run_group({2, 1}, [&](Communicator& communicator) {
    AllToAll first(communicator), second(communicator);
    for (AllToAll* each : {&first, &second})
      each->exchange.exchange(interval, std::array{Spike{3, each->rank}});
    for (AllToAll* each : {&first, &second}) {
      int deliveries = 0;
      each->dispatcher.value().deliver(0, [&](SynapseType, Slot, Step) { ++deliveries; });
      EXPECT_EQ(deliveries, 2);
      each->exchange.close();
    }
  });
}

TEST(SharedStream, AnIntervalThatIsDoneAgainHasOnlyItsNewSpikes) {
  for (const Compression compression : {Compression::automatic, Compression::off}) {
    for (const Size size : {Size{2, 1}, Size{9, 3}}) {
      run_group(size, [&](Communicator& communicator) {
        AllToAll host(communicator, compression);
        std::mt19937 random(communicator.rank());
        for (int round = 0; round < 20; ++round) {
          // Each process gets as far as it draws.
          if (round == 0 || random() % 4 != 0) host.begin(3);
          if (round > 0 && random() % 2 == 0) host.exchange.progress();
          host.cancel();
          host.exchange.connect();
          host.begin(9);
          EXPECT_THAT(host.deliver(), testing::AllOf(SizeIs(size.processes), Each(9)));
        }
        host.exchange.close();
      });
    }
  }
}

// Another process may need those frames to meet the spike that makes it cancel too.
void expect_relays_after_cancel(bool another_connects_first) {
  const CommunicatorOptions options{.routing = Routing::routed, .progress_timeout = std::chrono::seconds(30)};
  for (const Compression compression : {Compression::automatic, Compression::off}) {
    for (const Size size : {Size{5, 1}, Size{9, 3}}) {
      std::atomic<Rank> cancels = 0;
      run_group(make_machines(size.processes, size.machines), options, [&](Communicator& communicator) {
        AllToAll host(communicator, compression);
        AllToAll another(communicator);
        for (Rank last = 0; last < size.processes; ++last) {
          while (host.rank == last && cancels < (last + 1) * size.processes - 1 &&
                 !communicator.liveness().failed)
            communicator.scheduler().sleep(std::chrono::milliseconds(1));
          host.begin(3);
          if (host.rank == last) {
            EXPECT_THAT(host.deliver(), SizeIs(size.processes));
          }
          host.cancel();
          ++cancels;
          if (another_connects_first) another.exchange.connect();
          host.exchange.connect();
          host.begin(9);
          EXPECT_THAT(host.deliver(), testing::AllOf(SizeIs(size.processes), Each(9)));
        }
        host.exchange.close();
      });
    }
  }
}

TEST(SharedStream, AProcessThatHasCancelledStillRelaysWhileItConnects) { expect_relays_after_cancel(false); }

TEST(SharedStream, AProcessThatHasCancelledStillRelaysWhileItConnectsAnotherExchange) {
  expect_relays_after_cancel(true);
}

TEST(SharedStream, CancellingWakesTheWorkerThatWaitsForAPeer) {
  run_group(make_machines(2), {.progress_timeout = std::chrono::seconds(60)}, [](Communicator& communicator) {
    AllToAll host(communicator);
    if (host.rank == 0) {
      host.cancel();
    } else {
      host.begin(3);
      const std::jthread other_worker([&] {
        for (Liveness seen; seen.waiting_for.empty() && !seen.failed; seen = communicator.liveness())
          communicator.scheduler().sleep(std::chrono::milliseconds(1));
        host.cancel();
      });
      EXPECT_THAT([&] { host.deliver(); }, ThrowsMessage<Error>(HasSubstr("the host failed")));
    }
    host.exchange.connect();
    host.begin(9);
    EXPECT_THAT(host.deliver(), testing::AllOf(SizeIs(2), Each(9)));
    host.exchange.close();
  });
}

TEST(SharedStream, ServesExchangesInTurn) {
  run_group({5, 2}, [](Communicator& communicator) {
    AllToAll first(communicator);
    AllToAll second(communicator, Compression::off);
    for (int round = 0; round < 10; ++round) {
      first.begin(3);
      first.exchange.end_exchange();
      second.begin(9);
      EXPECT_THAT(second.deliver(), testing::AllOf(SizeIs(5), Each(9)));
      EXPECT_THAT(first.deliver(), testing::AllOf(SizeIs(5), Each(3)));
    }
  });
}

TEST(SharedStream, RefusesASecondExchangeWhileOneIsUnderWay) {
  run_group({2, 1}, [](Communicator& communicator) {
    AllToAll first(communicator);
    AllToAll second(communicator);
    first.begin(3);
    ASSERT_THAT([&] { second.begin(9); }, ThrowsMessage<UsageError>(HasSubstr("another Exchange")));
    EXPECT_THAT(first.deliver(), testing::ElementsAre(3, 3));
  });
}

TEST(SharedStream, RefusesExchangesThatTheProcessesTakeInDifferentOrders) {
  run_group({2, 1}, [](Communicator& communicator) {
    AllToAll first(communicator);
    AllToAll second(communicator);
    AllToAll& own = communicator.rank() == 0 ? first : second;
    own.begin(3);
    EXPECT_THAT([&] { own.deliver(); }, ThrowsMessage<UsageError>(HasSubstr("another Exchange")));
  });
}

TEST(SharedStream, FailsAnExchangeWhoseFramesAnothersConnectHasDropped) {
  run_group({2, 1}, [](Communicator& communicator) {
    AllToAll first(communicator);
    first.begin(3);
    const AllToAll second(communicator);
    EXPECT_THAT([&] { first.deliver(); }, ThrowsMessage<UsageError>(HasSubstr("connect()")));
  });
}

TEST(Reconnecting, DropsAnUndeliveredIntervalOnlyAfterACancelOrAJoin) {
  run_group({1, 1}, [](Communicator& communicator) {
    AllToAll host(communicator);
    host.begin(3);
    EXPECT_THAT([&] { host.exchange.connect(); }, ThrowsMessage<UsageError>(HasSubstr("must deliver()")));
    ASSERT_THAT(host.deliver(), testing::ElementsAre(3));
    host.exchange.connect();
    host.begin(4);
    communicator.join();
    host.exchange.connect();
    host.begin(5);
    EXPECT_THAT(host.deliver(), testing::ElementsAre(5));
  });
}

}  // namespace
}  // namespace spikemux::test
