// Failures that other simulators have had, as far as they concern the exchange.
#include <gtest/gtest.h>

#include "exchange/networks.hpp"

namespace spikemux::test {
namespace {

Outcome expect_exact(const Network& network, const Layout& layout) {
  SCOPED_TRACE(testing::Message() << layout);
  Outcome outcome = simulate(network, layout);
  const Deliveries expected = expected_deliveries(network);
  std::uint64_t deliveries = 0;
  for (const std::vector<Delivery>& each : expected) deliveries += each.size();
  EXPECT_TRUE(outcome.sorted() == expected);
  EXPECT_EQ(outcome.total(&ExchangeStats::deliveries), deliveries);
  EXPECT_EQ(outcome.total(&ExchangeStats::entries), expected_entries(network, layout));
  return outcome;
}

TEST(Scenario, FiftyBuildsOnRealWorkersGiveTheSameTablesAndDeliveries) {
  Network network = random_network(600, 2, 12000);
  fire_all(network, 15);
  const std::vector<Layout> layouts =
      every_setting({.processes = 2, .threads = 48, .workers = 48, .batch = 1});
  std::vector<Digest> digests;
  for (std::size_t build = 0; build < 50; ++build) {
    digests.push_back(expect_exact(network, layouts[build % layouts.size()]).table_digest);
    EXPECT_EQ(digests[build], digests[build % layouts.size()]);
  }
}

TEST(Scenario, CopiedTypesKeepTheirOwnRows) {
  constexpr SynapseType a = 0, b = 1, copy_of_a = 2;
  constexpr std::array<int, 3> weights{1, 100, 10000};
  Network network{.neurons = 24, .types = 3, .spikes = {{3, 1}, {7, 2}, {8, 2}}};
  for (SourceId target = 8; target < 24; ++target) {
    network.connections.push_back({1, target, a});
    network.connections.push_back({2, target, a});
    network.connections.push_back({2, target, b});
    network.connections.insert(network.connections.end(), 3, {2, target, copy_of_a});
  }
  for (const Layout& size : {Layout{1, 1, 1}, Layout{1, 4, 4}, Layout{2, 4, 4}}) {
    for (const Layout& layout : every_setting(size)) {
      const Outcome outcome = expect_exact(network, layout);
      for (SourceId target = 8; target < 24; ++target) {
        int input = 0;
        for (const Delivery& each : outcome.arrived[target])
          input += weights[network.connections[each.connection].type];
        EXPECT_EQ(input, 1 + 2 * (1 + 100 + 3 * 10000)) << layout;
      }
    }
  }
}

TEST(Scenario, ManyTypesTakeOneEntryForEachProcess) {
  for (const SynapseType types : {300U, 4096U}) {
    Network network{.neurons = types, .types = types, .spikes = {{5, 0}}};
    for (SynapseType type = 0; type < types; ++type) network.connections.push_back({0, type, type});
    for (const Layout& layout : every_setting({2, 4, 4})) {
      const Outcome outcome = expect_exact(network, layout);
      EXPECT_EQ(outcome.total(&ExchangeStats::entries), layout.compression == Compression::off ? types : 2);
    }
  }
}

TEST(Scenario, EverySpikeOfAMultipleOneIsDelivered) {
  Network network{.neurons = 8, .connections = {{0, 2}, {0, 3}, {0, 3}, {0, 4}, {0, 7}}};
  network.spikes.insert(network.spikes.end(), 3, {4, 0});
  network.spikes.insert(network.spikes.end(), 300, {9, 0});
  for (const Layout& layout : every_setting({2, 2, 2})) {
    const Outcome outcome = expect_exact(network, layout);
    EXPECT_EQ(outcome.arrived[2].size(), 303U);
    EXPECT_EQ(outcome.arrived[3].size(), 606U);
  }
}

TEST(Scenario, FewerNeuronsThanProcessesAndSilence) {
  for (const Layout& layout : every_setting({5, 4, 2})) {
    expect_exact({.neurons = 2, .connections = {{0, 1}, {1, 0}}, .spikes = {{1, 0}, {40, 1}}}, layout);
    expect_exact({.neurons = 2, .connections = {{0, 1}}}, layout);
    expect_exact({.neurons = 2, .spikes = {{1, 0}}}, layout);
  }
}

TEST(Scenario, ABurstTakesBoundedBuffers) {
  Network network = random_network(1000, 1, 1'000'000);
  fire_all(network, 1);
  const Outcome outcome = expect_exact(network, {.threads = 3, .workers = 3, .sharing = Sharing::by_source});
  EXPECT_LT(outcome.stats[0].buffer_bytes, 2'000'000U);  // the deliveries are 8 MB
}

TEST(Scenario, WorkersUnpackManySendersAndShareOutASingleOne) {
  Network network = random_network(2000, 2, 6000);
  fire_all(network, 30);
  fire_all(network, 15);
  for (SourceId source = 3; source < network.neurons; source += 12) network.spikes.push_back({40, source});
  expect_exact(network, {12, 3, 3, Compression::automatic, Sharing::by_source});
}

TEST(Scenario, WorkersSortManySendersSpikesTogether) {
  // Short rows go by source, and long ones by step.
  for (Network network : {random_network(700, 2, 20'000), random_network(3, 1, 1800)}) {
    for (Step step = 1; network.spikes.size() < 2100; ++step) fire_all(network, step % 15 + 1);
    expect_exact(network, {network.neurons == 3 ? 2U : 3U, 2, 2, Compression::automatic, Sharing::by_target});
  }
}

TEST(Scenario, SimultaneousInputsArriveInOneOrderOnEveryLayout) {
  Network network = random_network(300, 3, 9000);
  network.connections.insert(network.connections.end(), 3, {7, 9, 1});
  fire_all(network, 3);
  network.spikes.insert(network.spikes.end(), 2, {2, 7});
  const Deliveries expected = expected_canonical_deliveries(network);
  for (Layout size : {Layout{1, 1, 1}, Layout{2, 4, 4}, Layout{3, 7, 2}}) {
    size.host = Host::dispatcher;
    size.order = Order::canonical;
    for (const Layout& layout : every_setting(size))
      EXPECT_TRUE(simulate(network, layout).arrived == expected) << layout;
  }
}

TEST(Scenario, TheDispatcherTellsApartMoreThan256Workers) {
  Network network = random_network(600, 1, 6000);
  fire_all(network, 15);
  for (const Order order : {Order::any, Order::canonical}) {
    expect_exact(network, {1, 260, 260, Compression::on, Sharing::by_source, Host::dispatcher, order});
  }
}

TEST(Scenario, WorkersShareOutManyDenseTypes) {
  // Two dense blocks for each type, and packed rows beyond them.
  Network network = random_network(520, 40, 100'000);
  fire_all(network, 30);
  fire_all(network, 15);
  for (const Worker workers : {2U, 3U, 7U}) {
    const Layout layout{2, 7, workers, Compression::automatic, Sharing::by_source};
    EXPECT_EQ(
        expect_exact(network, {1, 7, workers, layout.compression, layout.sharing}).stats[0].dense_sources,
        512U);
    expect_exact(network, layout);
  }
}

TEST(Forms, OnlySourcesWithSeveralThreadsGetARow) {
  // Sources 0 to 255 reach two threads, 256 to 511 one, and beyond them a few of either kind.
  Network network{.neurons = 2000, .connections = {{900, 0}, {900, 1}, {1200, 3}, {1200, 7}, {1500, 2}}};
  for (SourceId source = 0; source < 512; ++source) {
    network.connections.push_back({source, 0});
    network.connections.push_back({source, source < 256 ? 1U : 4U});
  }
  fire_all(network, 15);
  const ExchangeStats off = expect_exact(network, {1, 4, 1, Compression::off}).stats[0];
  for (const Compression compression : {Compression::automatic, Compression::on}) {
    const ExchangeStats stats = expect_exact(network, {1, 4, 1, compression}).stats[0];
    EXPECT_EQ(stats.dense_sources, 256U);
    EXPECT_EQ(stats.sparse_sources, 1U);
    EXPECT_EQ(stats.plain_sources, 258U);
    EXPECT_LT(stats.row_bytes, stats.saved_bytes);
    EXPECT_LT(stats.table_bytes, off.table_bytes);
  }
}

TEST(Forms, PlainSourcesTakeLessMemoryThanWithOff) {
  for (const SynapseType types : {1U, 4U, 300U}) {
    for (const std::size_t connections : {4000U, 400'000U}) {
      const Network network = random_network(20'000, types, connections);
      const ExchangeStats plain = simulate(network, {1, 1, 1}).stats[0];
      EXPECT_EQ(plain.dense_sources + plain.sparse_sources, 0U);
      EXPECT_LT(plain.table_bytes, simulate(network, {1, 1, 1, Compression::off}).stats[0].table_bytes)
          << types << " types, " << connections;
    }
  }
}

TEST(Forms, AutomaticNeedsNoMoreMemoryThanOff) {
  for (const SynapseType types : {1U, 300U}) {
    for (const std::size_t connections : {4000U, 40'000U, 400'000U}) {
      Network network = random_network(20'000, types, connections);
      for (SourceId source = 0; source < network.neurons; source += 100)
        network.spikes.push_back({1, source});
      const auto bytes = [&](Compression compression) {
        const ExchangeStats stats = expect_exact(network, {1, 8, 4, compression}).stats[0];
        return stats.table_bytes + stats.buffer_bytes;
      };
      EXPECT_LE(bytes(Compression::automatic), bytes(Compression::off)) << types << " types, " << connections;
    }
  }
}

TEST(Forms, TheForecastMatchesTheTables) {
  for (const std::size_t connections : {30'000U, 600'000U}) {
    Network network = random_network(50'000, 1, connections);
    for (SourceId source = 0; source < network.neurons; source += 10) network.spikes.push_back({1, source});
    const FanOut fan_out{50'000, static_cast<double>(connections)};
    for (const Layout& layout : every_setting({1, 8, 4})) {
      const ExchangeOptions options{Placement::round_robin(50'000, 1), 8, 1, layout.compression,
                                    layout.sharing};
      const ExchangeForecast forecast = Exchange::predict(options, 4, {&fan_out, 1}, 0.1);
      const ExchangeStats stats = simulate(network, layout).stats[0];
      EXPECT_NEAR(forecast.table_bytes / static_cast<double>(stats.table_bytes), 1, 0.1) << layout;
      EXPECT_NEAR(forecast.entries / static_cast<double>(stats.entries), 1, 0.05) << layout;
    }
  }
}

}  // namespace
}  // namespace spikemux::test
