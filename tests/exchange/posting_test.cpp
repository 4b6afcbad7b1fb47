// The workers of a lone process read each other's spikes without the exchange.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "exchange/harness.hpp"

namespace spikemux::test {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAreArray;
using Spikes = std::vector<Spike>;

constexpr SourceId sources = 1000;
constexpr Worker workers = 3;

/// Each worker has one synapse from each source. One thread can then play them all, in any order.
void with_exchange(Rank processes, Sharing sharing, const std::function<void(Exchange&)>& body) {
  with_communicators(processes, [&](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(workers);
    Exchange exchange(communicator, *pool,
                      {Placement::round_robin(sources, processes), workers, 1, Compression::on, sharing});
    std::vector<SourceId> all(sources);
    std::iota(all.begin(), all.end(), 0);
    std::vector<Slot> slots(sources);
    for (Thread thread = 0; thread < workers; ++thread) exchange.count(thread, 0, all);
    exchange.assign_slots();
    for (Thread thread = 0; thread < workers; ++thread) exchange.place(thread, 0, all, slots);
    exchange.finish();
    exchange.connect();
    body(exchange);
  });
}

Spikes read_posted(Exchange& exchange, Worker worker) {
  struct Collector final : RowReader {
    void read(SynapseType /*type*/, std::span<const RowSpike> rows) override {
      for (const RowSpike& row : rows) spikes.push_back({row.step, row.source});
    }
    Spikes spikes;
  } collector;
  exchange.read_posted(worker, collector);
  return collector.spikes;
}

TEST(Posting, AWorkerReadsEachListOnceAndNoneOfALaterInterval) {
  with_exchange(1, Sharing::by_target, [](Exchange& exchange) {
    exchange.post(0, {1, 5}, Spikes{{2, 30}});
    exchange.post(1, {1, 5}, Spikes{{1, 31}, {4, 31}});
    EXPECT_THAT(read_posted(exchange, 0), UnorderedElementsAreArray(Spikes{{2, 30}, {1, 31}, {4, 31}}));
    EXPECT_FALSE(exchange.await_posted(0));

    exchange.post(2, {1, 5}, Spikes{{5, 32}});
    EXPECT_TRUE(exchange.await_posted(0));
    EXPECT_EQ(read_posted(exchange, 0), (Spikes{{5, 32}}));
    EXPECT_THAT(read_posted(exchange, 0), IsEmpty());

    exchange.post(0, {6, 10}, Spikes{{7, 33}});
    EXPECT_THAT(read_posted(exchange, 1),
                UnorderedElementsAreArray(Spikes{{2, 30}, {1, 31}, {4, 31}, {5, 32}}));
    EXPECT_FALSE(exchange.await_posted(1));
    EXPECT_EQ(exchange.stats().entries, 5U);
    EXPECT_EQ(exchange.stats().deliveries, 8U);
  });
}

TEST(Posting, RefusesASourceInTwoListsOfOneInterval) {
  with_exchange(1, Sharing::by_target, [](Exchange& exchange) {
    for (Worker worker = 0; worker < workers; ++worker) exchange.post(worker, {1, 5}, Spikes{{2, worker}});
    for (Worker worker = 0; worker < workers; ++worker) read_posted(exchange, worker);
    exchange.post(1, {6, 10}, Spikes{{8, 0}, {9, 0}});
    EXPECT_THROW(exchange.post(0, {6, 10}, Spikes{{7, 0}}), UsageError);
  });
}

TEST(Posting, ABurstComesWholeAndInEachSourcesOrder) {
  with_exchange(1, Sharing::by_target, [](Exchange& exchange) {
    Spikes burst;
    for (SourceId source = 0; source < sources; ++source) {
      for (Step step = 1; step <= 15; ++step) burst.push_back({step, source});
    }
    exchange.post(0, {1, 15}, burst);
    exchange.post(1, {1, 15}, {});
    Spikes read = read_posted(exchange, 1);
    std::ranges::stable_sort(read, {}, &Spike::source);
    EXPECT_EQ(read, burst);
  });
}

TEST(Posting, ASourcesSpikesComeByStepHoweverTheyWereListed) {
  for (const SourceId firing : {SourceId{1}, sources}) {
    with_exchange(1, Sharing::by_target, [&](Exchange& exchange) {
      Spikes ordered;
      for (SourceId source = 0; source < firing; ++source) {
        for (Step step = 1; step <= 5; ++step) ordered.push_back({step, source});
      }
      exchange.post(0, {1, 15}, Spikes(ordered.rbegin(), ordered.rend()));
      exchange.post(1, {1, 15}, {});
      Spikes read = read_posted(exchange, 1);
      std::ranges::stable_sort(read, {}, &Spike::source);
      EXPECT_EQ(read, ordered);
    });
  }
}

TEST(Posting, RefusesToDropUnreadSpikesButAtAConnect) {
  with_exchange(1, Sharing::by_target, [](Exchange& exchange) {
    EXPECT_THROW(exchange.post(0, {1, 5}, Spikes{{6, 0}}), UsageError);
    exchange.post(0, {1, 5}, Spikes{{2, 30}});
    EXPECT_THROW(exchange.post(0, {6, 10}, {}), UsageError);
    exchange.connect();
    exchange.post(0, {6, 10}, {});
    EXPECT_THAT(read_posted(exchange, 0), IsEmpty());
  });
}

TEST(Posting, IsOnlyForALoneProcessThatSharesByTarget) {
  const auto expect_refusal = [](Exchange& exchange) {
    EXPECT_FALSE(exchange.may_post());
    EXPECT_THROW(exchange.post(0, {1, 5}, {}), UsageError);
  };
  with_exchange(2, Sharing::by_target, expect_refusal);
  with_exchange(1, Sharing::by_source, expect_refusal);
}

}  // namespace
}  // namespace spikemux::test
