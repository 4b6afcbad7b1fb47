// A host's mistakes give a UsageError, and never a hang or a wrong delivery.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "exchange/harness.hpp"

namespace spikemux::test {
namespace {

using Sources = std::vector<SourceId>;

#define EXPECT_REFUSED(statement, text) \
  EXPECT_THAT([&] { statement; }, testing::ThrowsMessage<UsageError>(testing::HasSubstr(text)))

/// Sends each slot to the worker that `owner` names.
struct Probe {
  using Item = Slot;

  template <class Out>
  void read(SynapseType, std::span<const RowSpike> rows, Out& out) {
    for (const RowSpike& row : rows) {
      for (Slot slot = row.first; slot < row.first + row.count; ++slot) out.send(owner(slot), slot);
    }
  }
  void apply(Slot slot) { on_apply(slot); }

  std::function<Worker(Slot)> owner = [](Slot) { return 0; };
  std::function<void(Slot)> on_apply = [](Slot) {};
};

std::vector<Slot> place(Exchange& exchange, Thread thread, SynapseType type, const Sources& sources) {
  std::vector<Slot> slots(sources.size());
  exchange.place(thread, type, sources, slots);
  return slots;
}

void build(Exchange& exchange, const Sources& sources) {
  exchange.count(0, 0, sources);
  exchange.assign_slots();
  place(exchange, 0, 0, sources);
  exchange.finish();
}

/// One process with 1,000 sources, 4 threads and 2 types, in each setting.
void with_exchanges(Worker workers, const std::function<void(Exchange&)>& body) {
  for (const Layout& layout : every_setting({})) {
    SCOPED_TRACE(testing::Message() << layout);
    with_communicators(1, [&](Communicator& communicator) {
      const std::unique_ptr<Workers> pool = make_thread_pool(workers);
      Exchange exchange(communicator, *pool,
                        {Placement::round_robin(1000, 1), 4, 2, layout.compression, layout.sharing});
      body(exchange);
    });
  }
}

Sources many_sources() {
  Sources sources(100'000);
  for (std::size_t i = 0; i < sources.size(); ++i) sources[i] = i % 900;
  return sources;
}

TEST(Misuse, OptionsOutOfRange) {
  with_communicators(1, [](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(1);
    const Placement placement = Placement::round_robin(10, 1);
    EXPECT_REFUSED(Exchange(communicator, *pool, {placement, 0}), "threads");
    EXPECT_REFUSED(Exchange(communicator, *pool, {placement, max_threads + 1}), "threads");
    EXPECT_REFUSED(Exchange(communicator, *pool, {placement, 1, max_synapse_types + 1}), "synapse types");
    EXPECT_REFUSED(Exchange(communicator, *pool, {Placement::round_robin(10, 2)}), "placement");
  });
}

TEST(Misuse, CallsOutOfOrder) {
  with_exchanges(1, [](Exchange& exchange) {
    Probe probe;
    EXPECT_REFUSED(place(exchange, 0, 0, {1}), "place()");
    EXPECT_REFUSED(exchange.slot_count(0), "assign_slots()");
    EXPECT_REFUSED(Dispatcher{exchange}, "assign_slots()");
    EXPECT_REFUSED(exchange.finish(), "finish()");
    EXPECT_REFUSED(exchange.connect(), "connect()");
    EXPECT_REFUSED(exchange.deliver(0, probe), "deliver()");
    build(exchange, {1});
    EXPECT_REFUSED(exchange.count(0, 0, Sources{1}), "count()");
    EXPECT_REFUSED(exchange.assign_slots(), "assign_slots()");
    EXPECT_REFUSED(place(exchange, 0, 0, {1}), "place()");
    EXPECT_REFUSED(exchange.exchange({1, 15}, {}), "exchange()");
    exchange.connect();
    EXPECT_REFUSED(exchange.deliver(0, probe), "deliver()");
    exchange.exchange({1, 15}, {});
    EXPECT_REFUSED(exchange.exchange({16, 30}, {}), "must deliver()");
    EXPECT_REFUSED(exchange.close(), "must deliver()");
    exchange.deliver(0, probe);
    EXPECT_REFUSED(exchange.deliver(0, probe), "only once");
    exchange.close();
    EXPECT_REFUSED(exchange.exchange({16, 30}, {}), "close()");
  });
}

TEST(Misuse, NoConnectAfterAJoin) {
  with_communicators(1, [](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(1);
    Exchange exchange(communicator, *pool, {Placement::round_robin(10, 1)});
    build(exchange, {1});
    exchange.connect();
    communicator.join();
    EXPECT_REFUSED(exchange.exchange({1, 15}, {}), "after each join()");
  });
}

TEST(Misuse, IdsOutOfRange) {
  with_exchanges(1, [](Exchange& exchange) {
    Probe probe;
    EXPECT_REFUSED(exchange.count(4, 0, Sources{1}), "no thread 4");
    EXPECT_REFUSED(exchange.count(0, 2, Sources{1}), "no synapse type 2");
    EXPECT_REFUSED(exchange.count(0, 0, Sources{1, 1000, 2}), "no source 1000");
    EXPECT_REFUSED(exchange.count(0, 0, Sources{~0U}), "no source");
    build(exchange, {999});
    EXPECT_REFUSED(exchange.row_count(2), "no synapse type 2");
    EXPECT_REFUSED(exchange.for_each_row(1, 0, {}), "no worker 1");
    EXPECT_REFUSED(exchange.deliver(1, probe), "no worker 1");
  });
}

TEST(Misuse, PlacingWhatWasNotCounted) {
  for (const Sources& counted : {Sources{5, 5, 7}, many_sources()}) {
    with_exchanges(1, [&](Exchange& exchange) {
      exchange.count(0, 0, counted);
      exchange.assign_slots();
      EXPECT_REFUSED(exchange.place(0, 0, counted, {}), "room for 0");
      EXPECT_REFUSED(place(exchange, 0, 0, {950}), "source 950");
      EXPECT_REFUSED(place(exchange, 0, 1, {5}), "type 1");
      EXPECT_REFUSED(exchange.finish(), "placed");
    });
    with_exchanges(1, [&](Exchange& exchange) {
      exchange.count(0, 0, counted);
      exchange.assign_slots();
      Sources placed = counted;
      *std::find(placed.begin(), placed.end(), 7) = 5;
      place(exchange, 0, 0, placed);
      EXPECT_REFUSED(exchange.finish(), "source 5");
    });
  }
}

TEST(Misuse, PlacingAfterSkippingIt) {
  with_exchanges(1, [](Exchange& exchange) {
    exchange.count(0, 0, Sources{5, 5, 7});
    EXPECT_REFUSED(exchange.skip_placing(), "assign_slots()");
    exchange.assign_slots();
    exchange.skip_placing();
    EXPECT_REFUSED(place(exchange, 0, 0, {5}), "skip_placing()");
    exchange.finish();
    EXPECT_REFUSED(exchange.skip_placing(), "finish()");
  });
}

TEST(Misuse, PlacingPastTheDispatcher) {
  with_exchanges(2, [](Exchange& exchange) {
    build(exchange, {1});
    Dispatcher dispatcher(exchange);
    exchange.connect();
    exchange.exchange({1, 15}, {});
    EXPECT_REFUSED(dispatcher.deliver(0, [](SynapseType, Slot, Step) {}), "its own place()");
  });
}

TEST(Misuse, SpikesFromElsewhereOrOutsideTheInterval) {
  with_communicators(2, [](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(1);
    Exchange exchange(communicator, *pool, {Placement::round_robin(10, 2)});
    build(exchange, {0, 1});
    exchange.connect();
    const SourceId own = communicator.rank();
    const auto fire = [&](Step step, SourceId source) {
      exchange.exchange({16, 30}, std::vector<Spike>{{step, source}});
    };
    EXPECT_REFUSED(fire(20, 1 - own), "does not live there");
    EXPECT_REFUSED(fire(20, 10 + own), "does not live there");
    EXPECT_REFUSED(fire(15, own), "outside the interval");
    EXPECT_REFUSED(fire(31, own), "outside the interval");
    EXPECT_REFUSED(exchange.exchange({5, 4}, {}), "no interval");
  });
}

TEST(Misuse, ProcessesWithDifferentOptions) {
  const Placement placement = Placement::round_robin(10, 2);
  const std::vector<std::pair<ExchangeOptions, std::string>> others{
      {{Placement::round_robin(11, 2)}, "placement"},
      {{placement, 1, 2}, "synapse types"},
      {{placement, 1, 1, Compression::off}, "compression"}};
  for (const auto& other : others) {
    with_communicators(2, [&](Communicator& communicator) {
      const std::unique_ptr<Workers> pool = make_thread_pool(1);
      Exchange exchange(communicator, *pool,
                        communicator.rank() == 0 ? ExchangeOptions{placement} : other.first);
      build(exchange, {0});
      EXPECT_REFUSED(exchange.connect(), other.second);
    });
  }
}

TEST(Misuse, OnlyWithoutCompressionMustProcessesHaveEquallyManyThreads) {
  for (const Compression compression : {Compression::automatic, Compression::off}) {
    with_communicators(2, [&](Communicator& communicator) {
      const std::unique_ptr<Workers> pool = make_thread_pool(1);
      Exchange exchange(communicator, *pool,
                        {Placement::round_robin(10, 2), communicator.rank() + 1, 1, compression});
      build(exchange, {0});
      if (compression == Compression::off) {
        EXPECT_REFUSED(exchange.connect(), "threads");
      } else {
        exchange.connect();
        exchange.close();
      }
    });
  }
}

TEST(Misuse, AThrowingVisitorHoldsUpNoOtherWorker) {
  std::vector<Spike> burst;
  for (SourceId source = 0; source < 900; ++source) burst.push_back({1, source});
  const auto fail = [](Slot slot) { return slot == 50'001 ? throw UsageError("the host failed") : slot % 4; };
  const std::vector<std::pair<Probe, std::string>> probes{
      {{.owner = fail}, "the host failed"}, {{[](Slot slot) { return slot % 4; }, fail}, "the host failed"}};
  for (const auto& each : probes) {
    with_exchanges(4, [&](Exchange& exchange) {
      build(exchange, many_sources());
      exchange.connect();
      const auto deliver = [&](Probe probe) {
        exchange.workers().run([&](Worker worker) { exchange.deliver(worker, probe); });
      };
      exchange.exchange({1, 1}, burst);
      EXPECT_REFUSED(deliver(each.first), each.second);

      // Nothing of the failed interval is left over in the next.
      std::atomic<int> applied{0};
      exchange.exchange({2, 2}, std::vector<Spike>{{2, 899}});
      deliver({.on_apply = [&](Slot) { ++applied; }});
      EXPECT_EQ(applied, 111);
      if (exchange.sharing() == Sharing::by_target) return;
      exchange.exchange({3, 3}, std::vector<Spike>{{3, 0}});
      EXPECT_REFUSED(deliver({.owner = [](Slot) { return 4; }}), "no worker 4");
    });
  }
}

}  // namespace
}  // namespace spikemux::test
