// How long workers wait for one that does not come to the exchange.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "protocol/group.hpp"
#include "spikemux/dispatcher.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;

void with_two_workers(const std::function<void(Exchange&)>& body) {
  run_group(make_machines(1), {.timeout = 200ms, .progress_timeout = 20s}, [&](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(2);
    Exchange exchange(communicator, *pool,
                      {.placement = Placement::round_robin(1, 1), .threads = 2, .storage = Storage::sorted});
    exchange.finish();
    exchange.connect();
    body(exchange);
  });
}

TEST(AbsentWorker, OfTheHostsOwnRegionIsGivenUpAfterTheTimeout) {
  with_two_workers([](Exchange& exchange) {
    exchange.contribute(0, {1, 1}, {});
    EXPECT_THAT([&] { exchange.end_exchange(0); },
                testing::ThrowsMessage<UsageError>(testing::HasSubstr("for 0.2 s")));
  });
}

TEST(AbsentWorker, OfAJobMayBeSlowerThanTheTimeout) {
  with_two_workers([](Exchange& exchange) {
    EXPECT_NO_THROW(exchange.workers().run([&](Worker worker) {
      if (worker == 1) std::this_thread::sleep_for(600ms);
      exchange.contribute(worker, {1, 1}, {});
      exchange.end_exchange(worker);
    }));
  });
}

TEST(AbsentWorker, ThatHasThrownEndsAnothersWaitForAPeer) {
  run_group(make_machines(2), {.progress_timeout = 30s}, [](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(2);
    Exchange exchange(communicator, *pool,
                      {.placement = Placement::round_robin(2, 2), .threads = 2, .storage = Storage::sorted});
    exchange.finish();
    exchange.connect();
    const auto throw_while_waiting = [&](Worker worker) {
      exchange.contribute(worker, {1, 1}, {});
      if (worker == 1) {
        for (Liveness seen; seen.waiting_for.empty() && !seen.failed; seen = communicator.liveness())
          communicator.scheduler().sleep(1ms);
        throw Error("the host failed");
      }
      exchange.end_exchange(worker);
    };
    if (communicator.rank() == 1) {  // Rank 0 gives the interval up before it sends.
      EXPECT_THAT([&] { pool->run(throw_while_waiting); },
                  testing::ThrowsMessage<Error>(testing::HasSubstr("the host failed")));
    }
    exchange.cancel_exchange(std::make_exception_ptr(Error("once more")));
    exchange.connect();
    EXPECT_EQ(exchange.exchange({1, 1}, {}, {1U << communicator.rank()}).any, 3U);
  });
}

/// Rank 0 gives the interval up before it sends, and rank 1 runs the job.
void expect_repeat_after(const std::function<void(Worker)>& job, Workers& pool, Exchange& exchange,
                         Rank rank) {
  exchange.finish();
  exchange.connect();
  if (rank == 1) {
    EXPECT_THAT([&] { pool.run(job); }, testing::ThrowsMessage<Error>(testing::HasSubstr("the host failed")));
  }
  exchange.cancel_exchange(std::make_exception_ptr(Error("once more")));
  exchange.connect();
  EXPECT_EQ(exchange.exchange({1, 1}, {}, {1U << rank}).any, 3U);
}

TEST(AbsentWorker, ThatHasThrownEndsAnothersLoopOfTries) {
  run_group(make_machines(2), {}, [](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(2);
    Exchange exchange(communicator, *pool,
                      {.placement = Placement::round_robin(2, 2), .threads = 2, .storage = Storage::sorted});
    exchange.subscribe(std::array{SourceRange{0, 2}});
    const auto job = [&](Worker worker) {
      exchange.contribute(worker, {1, 1}, {});
      if (worker == 1) throw Error("the host failed");
      for (int tries = 0; tries < 20'000 && !exchange.try_pull(worker); ++tries)
        std::this_thread::sleep_for(1ms);
      ADD_FAILURE() << "the loop did not get the exception";
    };
    expect_repeat_after(job, *pool, exchange, communicator.rank());
  });
}

TEST(AbsentWorker, WhoseCallbackHasThrownEndsAWaitInAHandOver) {
  run_group(make_machines(2), {.progress_timeout = 30s}, [](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(2);
    std::vector<SourceId> all(40'000);
    std::iota(all.begin(), all.end(), 0);
    Exchange exchange(
        communicator, *pool,
        {.placement = Placement::round_robin(all.size(), 2), .threads = 2, .sharing = Sharing::by_source});
    pool->run([&](Worker worker) { exchange.count(worker, 0, all); });
    exchange.assign_slots();
    Dispatcher dispatcher(exchange);
    pool->run([&](Worker worker) {
      std::vector<Slot> slots(all.size());
      dispatcher.place(worker, 0, all, slots);
    });
    std::atomic_flag has_thrown;
    const auto job = [&](Worker worker) {
      std::vector<Spike> fired;
      for (SourceId source = 1 + 2 * worker; source < all.size(); source += 4) fired.push_back({1, source});
      exchange.contribute(worker, {1, 1}, fired);
      dispatcher.deliver(worker, [&](SynapseType, Slot, Step) {
        if (!has_thrown.test_and_set()) throw Error("the host failed");
      });
    };
    expect_repeat_after(job, *pool, exchange, communicator.rank());
  });
}

}  // namespace
}  // namespace spikemux::test
