// Random networks on random layouts, against the naive model. RC_PARAMS="seed=N" tries others.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cstdlib>

#include "exchange/networks.hpp"

namespace spikemux::test {
namespace {

std::uint32_t pick(std::uint32_t first, std::uint32_t last) {
  return *rc::gen::resize(100, rc::gen::inRange(first, last + 1));
}

/// Projections from ranges of sources, from very sparse to dense, so that all forms of row mix.
Network pick_network() {
  Network network{.neurons = *rc::gen::element(1U, 5U, 255U, 257U, 1009U, 5000U, 70'000U),
                  .types = *rc::gen::element(1U, 2U, 5U, 40U),
                  .interval_steps = *rc::gen::element(1U, 15U, 200U)};
  std::mt19937_64 random(*rc::gen::arbitrary<std::uint64_t>());
  const auto between = [&](std::uint32_t first, std::uint32_t last) {
    return static_cast<std::uint32_t>(first + random() % (last - first + 1));
  };
  const SourceId last_neuron = network.neurons - 1;
  for (std::uint32_t projections = pick(0, 6); projections > 0; --projections) {
    const SourceId first = pick(0, last_neuron);
    const SourceId last = std::min(last_neuron, first + *rc::gen::element(0U, 30U, 700U, 100'000U));
    const SourceId last_target = *rc::gen::element(0U, last_neuron);
    const SynapseType first_type = pick(0, network.types - 1);
    const SynapseType last_type = *rc::gen::element(first_type, network.types - 1);
    for (std::uint32_t count = *rc::gen::element(1U, 100U, 2000U, 12'000U); count > 0; --count) {
      network.connections.push_back(
          {between(first, last), between(0, last_target), between(first_type, last_type)});
    }
  }
  for (std::uint32_t count = std::min(4 * network.neurons, *rc::gen::element(0U, 25U, 3000U)); count > 0;
       --count) {
    const bool any = network.connections.empty() || count % 2 == 0 || count > 60;
    const SourceId source =
        any ? between(0, last_neuron) : network.connections[random() % network.connections.size()].source;
    network.spikes.push_back({between(1, 3 * network.interval_steps), source});
  }
  return network;
}

/// Enough of them for workers to claim bands of types. Sparse and unused types lie between them.
Network pick_network_of_dense_types() {
  Network network{.neurons = *rc::gen::element(256U, 270U), .types = pick(30, 60)};
  std::mt19937_64 random(*rc::gen::arbitrary<std::uint64_t>());
  const auto below = [&](std::uint32_t end) { return static_cast<std::uint32_t>(random() % end); };
  for (SynapseType type = 0; type < network.types; ++type) {
    const std::uint32_t percent = *rc::gen::weightedElement<std::uint32_t>({{1, 0}, {1, 10}, {6, 95}});
    for (SourceId source = 0; source < network.neurons; ++source) {
      if (below(100) < percent) network.connections.push_back({source, below(network.neurons), type});
    }
  }
  for (std::uint32_t count = *rc::gen::element(3U, 300U); count > 0; --count)
    network.spikes.push_back({1 + below(4 * network.interval_steps), below(network.neurons)});
  return network;
}

Layout pick_layout() {
  return {.processes = pick(1, 4),
          .threads = pick(1, 9),
          .workers = pick(1, 4),
          .compression = *rc::gen::element(Compression::automatic, Compression::on, Compression::off),
          .sharing = *rc::gen::element(Sharing::automatic, Sharing::by_target, Sharing::by_source),
          .scattered = *rc::gen::arbitrary<bool>(),
          .batch = *rc::gen::element(1U, 70U, 5000U)};
}

bool holds(void (*property)()) {
  setenv("RC_PARAMS", "seed=2027", 0);
  return rc::check([&] { property(); });
}

TEST(Property, DeliveriesAndEntriesEqualTheNaiveModel) {
  EXPECT_TRUE(holds([] {
    const Network network = pick_network();
    Layout layout = pick_layout();
    layout.host =
        *rc::gen::element(Host::visitor, Host::visitor, Host::dispatcher, Host::split, Host::own_order);
    RC_LOG() << layout;
    const Outcome outcome = simulate(network, layout);
    RC_ASSERT((outcome.sorted() == expected_deliveries(network)));
    RC_ASSERT(outcome.total(&ExchangeStats::entries) == expected_entries(network, layout));
  }));
}

TEST(Property, TheCanonicalOrderDependsOnNoLayout) {
  EXPECT_TRUE(holds([] {
    const Network network = pick_network();
    Layout layout = pick_layout();
    layout.host = *rc::gen::element(Host::dispatcher, Host::split, Host::own_order);
    layout.order = Order::canonical;
    RC_LOG() << layout;
    RC_ASSERT((simulate(network, layout).arrived == expected_canonical_deliveries(network)));
  }));
}

TEST(Property, BandsOfTypesBringEveryDeliveryOnce) {
  EXPECT_TRUE(holds([] {
    const Network network = pick_network_of_dense_types();
    const Layout layout = {.threads = pick(2, 5),
                           .workers = pick(2, 3),
                           .sharing = Sharing::by_source,
                           .host = *rc::gen::element(Host::visitor, Host::dispatcher, Host::split)};
    RC_LOG() << layout;
    RC_ASSERT((simulate(network, layout).sorted() == expected_deliveries(network)));
  }));
}

TEST(Sharing, AutomaticHandsOverShortRowsAndKeepsLongOnes) {
  Network short_rows = random_network(100'000, 2, 400'000);
  Network long_rows = random_network(500, 2, 400'000);
  fire_all(short_rows, 30);
  const Outcome outcome = simulate(short_rows, {1, 8, 8});
  EXPECT_EQ(outcome.sharings[0], Sharing::by_source);
  EXPECT_TRUE(outcome.sorted() == expected_deliveries(short_rows));
  EXPECT_EQ(simulate(long_rows, {1, 8, 8}).sharings[0], Sharing::by_target);
}

TEST(Sharing, DearerHandOversNeedShorterRows) {
  const auto sharing_for = [](double synapses_per_source_and_worker, double handover_cost) {
    const FanOut fan_out{1e6, 8e6 * synapses_per_source_and_worker};
    const ExchangeOptions options{
        .placement = Placement::round_robin(1'000'000, 1), .threads = 8, .handover_cost = handover_cost};
    return Exchange::predict(options, 8, {&fan_out, 1}, 0.01).sharing;
  };
  EXPECT_EQ(sharing_for(10, 1), Sharing::by_source);
  EXPECT_EQ(sharing_for(10, 4), Sharing::by_target);
  EXPECT_EQ(sharing_for(2, 4), Sharing::by_source);
}

}  // namespace
}  // namespace spikemux::test
