// A host that keeps its synapses by worker, sorted by source.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "exchange/harness.hpp"
#include "exchange/tables/lookup/nth_one.hpp"
#include "spikemux/sorted_dispatcher.hpp"

namespace spikemux::test {
namespace {

using Then = SortedDispatcher::Then;

struct Synapse {
  SourceId source = 0;
  Step delay = 0;
  std::vector<Step> sent = {};  ///< The spikes that came.
};

struct Case {
  SourceId sources = 0;
  std::uint32_t synapses = 0;  ///< Of each worker and type, at most.
  std::uint32_t spikes = 0;    ///< In an interval.
  Step min_delay = 6;
  Rank processes = 2;
  Worker workers = 3;
  bool by_deadline = true;
  bool sorted_by_delay = true;
};

constexpr SynapseType types = 4;
constexpr Step intervals = 6;

ExchangeOptions options_for(SourceId sources, Rank processes, Worker workers) {
  return {.placement = Placement::round_robin(sources, processes),
          .threads = workers,
          .synapse_types = types,
          .fewest_early_deliveries = 0,
          .storage = Storage::sorted};
}

/// Half of all draws fall on a few hubs, the first and the last source among them.
SourceId draw_source(std::mt19937& random, SourceId sources) {
  return random() % 2 == 0 ? random() % sources : random() % 8 * std::uint64_t{sources - 1} / 7;
}

/// Type 1 has a few synapses, type 2 none, and type 3 only the upper half of the sources.
std::vector<Synapse> draw_synapses(const Case& test, Rank rank, Worker worker, SynapseType type) {
  std::mt19937 random((rank * test.workers + worker) * types + type);
  std::vector<Synapse> synapses(type == 1 ? worker : type == 2 ? 0 : test.synapses);
  for (Synapse& synapse : synapses) {
    synapse.source = std::max(draw_source(random, test.sources), type == 3 ? test.sources / 2 : 0);
    synapse.delay = test.min_delay + random() % (2 * test.min_delay);
  }
  std::ranges::sort(synapses, {}, [&](const Synapse& synapse) {
    return std::pair(synapse.source, test.sorted_by_delay ? synapse.delay : 0);
  });
  return synapses;
}

Interval interval_of(const Case& test, Step index) {
  // The second is short, as where a host stops in between.
  const auto end_of = [&](Step count) {
    return count * test.min_delay - (count > 1 ? test.min_delay / 2 : 0);
  };
  return {end_of(index) + 1, end_of(index + 1)};
}

std::vector<Spike> draw_spikes(const Case& test, Interval interval) {
  std::mt19937 random(interval.first);
  std::vector<Spike> spikes(test.spikes);
  for (Spike& spike : spikes)
    spike = {static_cast<Step>(interval.first + random() % interval.steps()),
             draw_source(random, test.sources)};
  std::ranges::sort(spikes);
  return spikes;
}

struct Counts {
  std::atomic<std::uint64_t> all = 0;
  std::atomic<std::uint64_t> waited = 0;
};

/// One worker's whole run. As in a kernel with one parallel region, worker 0 makes the calls for all.
void run_worker(const Case& test, Rank rank, Worker worker, Exchange& exchange, SortedDispatcher& dispatcher,
                Barrier& barrier, Counts& counts) {
  std::array<std::vector<Synapse>, types> synapses;
  for (SynapseType type = types; type-- > 0;) {
    const std::vector<Synapse>& own = synapses[type] = draw_synapses(test, rank, worker, type);
    SortedDispatcher::DelayOf delay_of;
    if (test.by_deadline) delay_of = [&](Slot slot) { return own.at(slot).delay; };
    dispatcher.index(
        worker, type, own.size(), [&](Slot slot) { return own.at(slot).source; }, delay_of);
  }
  barrier.arrive_and_wait();
  if (worker == 0) {
    exchange.finish();
    exchange.connect();
  }
  barrier.arrive_and_wait();

  Interval now;
  const auto receive_row = [&](SynapseType type, const RowSpike& row) {
    ASSERT_GT(row.count, 0U);
    for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
      Synapse& synapse = synapses[type].at(slot);
      ASSERT_EQ(synapse.source, row.source);
      ASSERT_GT(row.step + synapse.delay, now.last) << "its target has already been updated";
      synapse.sent.push_back(row.step);
    }
    counts.all += row.count;
    counts.waited += row.step < now.first ? row.count : 0;
  };
  const auto receive = [&](SynapseType type, std::span<const RowSpike> rows) {
    for_each_prefetched(
        rows, [&](Slot slot) { return &synapses[type].at(slot); },
        [&](const RowSpike& row) { receive_row(type, row); });
  };
  std::map<SourceId, std::vector<Step>> expected;
  for (Step index = 0; index < intervals; ++index) {
    now = interval_of(test, index);
    std::vector<Spike> fired = draw_spikes(test, now);
    for (const Spike spike : fired) expected[spike.source].push_back(spike.step);
    std::erase_if(fired, [&](Spike spike) {
      return spike.source % (test.processes * test.workers) != rank + worker * test.processes;
    });
    exchange.contribute(worker, now, fired);
    dispatcher.deliver(worker, receive, Then::next_interval);
  }
  dispatcher.deliver_waiting(worker, receive);
  for (const std::vector<Synapse>& own : synapses) {
    for (const Synapse& synapse : own) ASSERT_EQ(synapse.sent, expected[synapse.source]);
  }
}

/// Returns the share of deliveries that waited for a later interval.
double expect_exact(const Case& test) {
  Counts counts;
  std::atomic<std::uint64_t> reported = 0;
  with_communicators(test.processes, [&](Communicator& communicator) {
    const auto workers = make_thread_pool(test.workers);
    Exchange exchange(communicator, *workers, options_for(test.sources, test.processes, test.workers));
    SortedDispatcher dispatcher(exchange, test.min_delay);
    Barrier barrier(test.workers);
    workers->run([&](Worker worker) {
      run_worker(test, communicator.rank(), worker, exchange, dispatcher, barrier, counts);
    });
    exchange.close();
    reported += exchange.stats().deliveries;
  });
  EXPECT_GT(counts.all, 0U);
  EXPECT_EQ(counts.all, reported);
  return static_cast<double>(counts.waited) / static_cast<double>(counts.all);
}

TEST(SortedStorage, EverySynapseGetsItsSpikesInOrderAndInTime) {
  for (const SourceId sources : {1U, 9U, 100U, 1000U, 2500U, 70'000U, 20'000'000U}) {
    SCOPED_TRACE(sources);
    expect_exact({.sources = sources, .synapses = 1000, .spikes = 60});
  }
}

TEST(SortedStorage, FindsEverySourceWhenAllFire) {
  for (const std::uint32_t synapses : {1U, 30U, 200U, 600U})
    expect_exact({.sources = 300, .synapses = synapses, .spikes = 700, .processes = 1, .workers = 1});
}

TEST(SortedStorage, MeetsDeadlinesWithAnyShortestDelayAndOrderOfDelays) {
  for (const Step min_delay : {1U, 2U, 4U, 15U}) {
    for (const bool sorted : {false, true}) {
      expect_exact(
          {.sources = 400, .synapses = 500, .spikes = 80, .min_delay = min_delay, .sorted_by_delay = sorted});
    }
  }
}

TEST(SortedStorage, DeliveriesWaitOnlyIfTheHostTellsItsDelays) {
  Case test{.sources = 400, .synapses = 500, .spikes = 80, .min_delay = 15};
  EXPECT_GT(expect_exact(test), 0.5);
  test.by_deadline = false;
  EXPECT_EQ(expect_exact(test), 0);
}

/// Runs `body` on a process with one worker.
void with_exchange(SourceId sources, const std::function<void(Exchange&)>& body) {
  with_communicators(1, [&](Communicator& communicator) {
    const auto workers = make_thread_pool(1);
    Exchange exchange(communicator, *workers, options_for(sources, 1, 1));
    body(exchange);
  });
}

TEST(SortedStorage, ABurstThatCannotAllWaitKeepsTheStepOrder) {
  constexpr SourceId sources = 600'000;
  with_exchange(sources, [&](Exchange& exchange) {
    SortedDispatcher dispatcher(exchange, 2);
    dispatcher.index(
        0, 0, sources, [](Slot slot) { return slot; }, [](Slot) { return 10; });
    exchange.finish();
    exchange.connect();
    std::vector<Spike> fired;
    for (SourceId source = 0; source < sources; ++source)
      fired.insert(fired.end(), {{1, source}, {2, source}});
    exchange.exchange({1, 2}, fired);
    std::vector<Step> last(sources);
    std::size_t in_order = 0;
    const auto receive = [&](SynapseType, std::span<const RowSpike> rows) {
      for (const RowSpike& row : rows) in_order += ++last[row.first] == row.step ? 1 : 0;
    };
    dispatcher.deliver(0, receive, Then::next_interval);
    EXPECT_GT(in_order, 0U);
    EXPECT_LT(in_order, fired.size());
    dispatcher.deliver_waiting(0, receive);
    EXPECT_EQ(in_order, fired.size());
  });
}

TEST(SortedStorage, GoesBackOnlyOnceWhatIsWaitingIsDropped) {
  with_exchange(1, [&](Exchange& exchange) {
    SortedDispatcher dispatcher(exchange);
    dispatcher.index(
        0, 0, 1, [](Slot) { return 0; }, [](Slot) { return 2; });
    exchange.finish();
    exchange.connect();
    exchange.exchange({1, 1}, std::array{Spike{1, 0}});
    const auto receive = [](auto...) { FAIL(); };
    dispatcher.deliver(0, receive, Then::next_interval);
    exchange.exchange({1, 1}, {});
    EXPECT_THROW(dispatcher.deliver(0, receive), UsageError);
    dispatcher.drop_waiting();
    dispatcher.deliver(0, receive);
    dispatcher.deliver_waiting(0, receive);
  });
}

/// Runs `body` once a spike has come for a synapse that need not get it in the next interval.
void with_a_late_synapse(const std::function<void(Communicator&, Exchange&, SortedDispatcher&)>& body) {
  with_communicators(1, [&](Communicator& communicator) {
    const auto workers = make_thread_pool(1);
    Exchange exchange(communicator, *workers, options_for(1, 1, 1));
    SortedDispatcher dispatcher(exchange);
    dispatcher.index(
        0, 0, 1, [](Slot) { return 0; }, [](Slot) { return 2; });
    exchange.finish();
    exchange.connect();
    exchange.exchange({1, 1}, std::array{Spike{1, 0}});
    body(communicator, exchange, dispatcher);
  });
}

TEST(SortedStorage, AHostsOwnLoopMaySaveAfterAPlainDeliver) {
  with_a_late_synapse([](Communicator&, Exchange&, SortedDispatcher& dispatcher) {
    std::size_t delivered = 0;
    dispatcher.deliver(0, [&](SynapseType, std::span<const RowSpike> rows) { delivered += rows.size(); });
    EXPECT_EQ(delivered, 1U);
  });
}

TEST(SortedStorage, NothingWaitsAfterAPlainDeliverThatThrew) {
  with_exchange(1, [&](Exchange& exchange) {
    SortedDispatcher dispatcher(exchange);
    dispatcher.index(
        0, 0, 2, [](Slot) { return 0; }, [](Slot slot) { return 1 + slot; });
    exchange.finish();
    exchange.connect();
    exchange.exchange({1, 1}, std::array{Spike{1, 0}});
    EXPECT_THROW(dispatcher.deliver(0, [](auto...) { throw std::bad_alloc(); }), std::bad_alloc);
    exchange.cancel_exchange(std::make_exception_ptr(std::bad_alloc()));
    exchange.connect();
    exchange.exchange({1, 1}, std::array{Spike{1, 0}});
    std::size_t delivered = 0;
    dispatcher.deliver(0, [&](SynapseType, std::span<const RowSpike> rows) {
      for (const RowSpike& row : rows) delivered += row.count;
    });
    EXPECT_EQ(delivered, 2U);
  });
}

TEST(SortedStorage, WhatWaitsIsNotLostInSilenceAtAJoinOrAtTheEnd) {
  const auto receive = [](auto...) {};
  with_a_late_synapse([&](Communicator& communicator, Exchange& exchange, SortedDispatcher& dispatcher) {
    dispatcher.deliver(0, receive, Then::next_interval);
    EXPECT_THROW(exchange.close(), UsageError);
    communicator.join();
    exchange.connect();
    exchange.exchange({2, 2}, {});
    EXPECT_THROW(dispatcher.deliver(0, receive), UsageError);
  });
}

TEST(SortedStorage, DeliveringWhatWaitedOnlyAfterAJoinHidesNoLoss) {
  const auto receive = [](auto...) {};
  with_a_late_synapse([&](Communicator& communicator, Exchange& exchange, SortedDispatcher& dispatcher) {
    dispatcher.deliver(0, receive, Then::next_interval);
    communicator.join();
    exchange.connect();
    EXPECT_THROW(dispatcher.deliver_waiting(0, receive), UsageError);
    exchange.exchange({2, 2}, {});
    EXPECT_THROW(dispatcher.deliver(0, receive), UsageError);
    dispatcher.drop_waiting();
    dispatcher.deliver(0, receive);
  });
}

TEST(SortedStorage, TakesAFewBitsForEachSourceAndWorkerAsPredicted) {
  constexpr SourceId sources = 400'000;
  constexpr Slot synapses = 358'000;
  const std::array fan_outs{FanOut{sources, synapses}};
  with_exchange(sources, [&](Exchange& exchange) {
    exchange.index(0, 0, synapses, [&](Slot slot) { return slot * sources / synapses; });
    exchange.finish();
    const double predicted = Exchange::predict(exchange.options(), 1, fan_outs, 0).table_bytes;
    exchange.connect();
    EXPECT_NEAR(static_cast<double>(exchange.stats().table_bytes), predicted, 0.05 * predicted);
  });
  ExchangeOptions users = options_for(4'000'000, 256, 48);
  EXPECT_LT(Exchange::predict(users, 48, std::array{FanOut{4e6, 172e6}}, 0).table_bytes, 85e6);
}

TEST(SortedStorage, RefusesMisuse) {
  with_exchange(10, [](Exchange& exchange) {
    const auto index = [&](Worker worker, SynapseType type, std::vector<SourceId> sources) {
      exchange.index(worker, type, sources.size(), [&](Slot slot) { return sources.at(slot); });
    };
    for (const auto& sources : std::vector<std::vector<SourceId>>{
             {2, 1}, {1, 3, 2, 4}, {1, 9, 4}, {3, 1, 4}, {1, 10}, {1, 4'000'000'000, 2}})
      EXPECT_THROW(index(0, 0, sources), UsageError);
    EXPECT_THROW(index(1, 0, {1}), UsageError);
    EXPECT_THROW(index(0, types, {1}), UsageError);
    index(0, 0, {1});
    EXPECT_THROW(index(0, 0, {2}), UsageError);
    EXPECT_THROW(exchange.count(0, 0, {}), UsageError);
    EXPECT_THROW(exchange.assign_slots(), UsageError);

    SortedDispatcher dispatcher(exchange, 3);
    const auto first = [](Slot) { return 0; };
    EXPECT_THROW(dispatcher.index(0, 1, 1, first, [](Slot) { return 2; }), UsageError);
    dispatcher.index(0, 2, 1, first, [](Slot) { return 3; });
    exchange.finish();
    EXPECT_THROW(index(0, 3, {1}), UsageError);
    EXPECT_THROW(Dispatcher{exchange}, UsageError);
    exchange.connect();
    exchange.exchange({1, 4}, std::array{Spike{1, 0}});
    EXPECT_THROW(dispatcher.deliver(0, [](auto...) {}), UsageError);
  });
  with_communicators(1, [](Communicator& communicator) {
    const auto workers = make_thread_pool(1);
    EXPECT_THROW(Exchange(communicator, *workers, options_for(10, 1, 2)), UsageError);
    Exchange by_slot(communicator, *workers, {Placement::round_robin(10, 1)});
    EXPECT_THROW(SortedDispatcher{by_slot}, UsageError);
    EXPECT_THROW(by_slot.index(0, 0, 0, {}), UsageError);
  });
}

TEST(NthOne, BothWaysDropTheLowestOnes) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::uint64_t word = ~std::uint64_t{0};
    for (int thinning = 0; thinning < trial % 8; ++thinning) word &= random();
    std::uint64_t rest = word;
    for (unsigned dropped = 0; dropped < 64; ++dropped, rest &= rest - 1) {
      ASSERT_EQ(tables::NthOneBySums::from(word, dropped), rest);
      tables::with_fastest_nth_one([&](auto way) { ASSERT_EQ(way.from(word, dropped), rest); });
    }
  }
}

}  // namespace
}  // namespace spikemux::test
