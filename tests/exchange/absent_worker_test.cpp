// How long workers wait for one that does not come to the exchange.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "protocol/group.hpp"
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

}  // namespace
}  // namespace spikemux::test
