// The built rows hold exactly the drawn connections, whether or not they went through bins.
#include "simulator/engine/rows/network.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"
#include "simulator/engine/rows/connection_digest.hpp"
#include "simulator/engine/rows/source_bins.hpp"
#include "simulator/engine/state/chosen_synapses.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim::test {
namespace {

/// The sources in "many" fill dense blocks, and the few that are drawn from "rare" get packed rows. One bin
/// has both. Learning weights lie in an array of their own.
Model mixed_model() {
  std::string text = R"(
    [[synapse_type]]
    name = "learning"
    model = "stdp_pl_synapse_hom"
  )";
  for (const auto& [name, size] : {std::pair{"many", 800}, {"rare", 9000}})
    text += fmt::format("[[population]]\nname = \"{}\"\nsize = {}\nmodel = \"iaf_psc_exp\"\n", name, size);
  for (const auto& [source, indegree, type] :
       {std::tuple{"many", 300, "static_synapse"}, {"rare", 1, "static_synapse"}, {"many", 40, "learning"}}) {
    text += fmt::format(R"(
      [[projection]]
      source = "{}"
      target = "many"
      rule = "fixed_indegree"
      indegree = {}
      synapse_type = "{}"
      weight = {{ distribution = "uniform", min = 1.0, max = 9.0 }}
      delay = {{ distribution = "uniform", min = 1.5, max = 6.0 }}
    )",
                        source, indegree, type);
  }
  return model_from(text, 10);
}

/// By source and target: the delays and weights. Those that learn are in the order of their drawing.
using Synapses = std::map<std::pair<SourceId, SourceId>, std::vector<std::pair<Step, double>>>;

struct Contents {
  Synapses fixed;
  Synapses learning;

  void sort_fixed() {
    for (auto& [ends, synapses] : fixed) std::ranges::sort(synapses);
  }
};

Contents drawn_for(const Network& network) {
  Contents contents;
  for (Worker worker = 0; worker < network.share().workers(); ++worker) {
    const std::span<const SourceId> targets = network.share().of_worker(worker);
    network.wiring().draw(targets, Detail::all, [&](const ConnectionBatch& batch) {
      const bool learning = learns(network.model().synapse_types[batch.type]);
      for (std::size_t i = 0; i < batch.sources.size(); ++i) {
        (learning ? contents.learning : contents.fixed)[{batch.sources[i], targets[batch.targets[i]]}]
            .emplace_back(batch.delays[i],
                          learning ? batch.weights[i] : network.grid().effective(batch.weights[i]));
      }
    });
  }
  contents.sort_fixed();
  return contents;
}

/// Also checks the order within long rows that have stretches.
Contents stored_in(Network& network) {
  Contents contents;
  DeliveryBatch batch;
  for (SynapseType type = 0; type < network.stores().size(); ++type) {
    SynapseStore& store = network.stores()[type];
    const bool learning = learns(store.type());
    for (Worker worker = 0; worker < network.share().workers(); ++worker) {
      network.for_own_rows(worker, type, [&](const Row& row) {
        const RowSpike spike = {row, 0};
        network.unpack(worker, type, {&spike, 1}, batch);
        std::vector<std::pair<std::uint32_t, Step>> keys;
        for (std::size_t i = 0; i < batch.size; ++i) {
          const SourceId target = network.share().neurons()[batch.positions[i]];
          (learning ? contents.learning : contents.fixed)[{row.source, target}].emplace_back(
              batch.delays[i], learning ? store.learned(row.first)[i].value : batch.weights[i]);
          keys.emplace_back(batch.positions[i] >> network.geometry().tile_bits, batch.delays[i]);
        }
        const bool is_long = row.count >= 8;  // the rare sources' bins are too small to be sorted
        EXPECT_TRUE(!store.has_stretches() || !is_long || std::ranges::is_sorted(keys))
            << "source " << row.source;
      });
    }
  }
  contents.sort_fixed();
  return contents;
}

void expect_rows_as_drawn(const Model& model, Worker workers, Compression compression, Sharing sharing) {
  const Layout layout = {2, 7, workers, compression, sharing};
  SCOPED_TRACE(testing::Message() << layout);
  spikemux::test::run_ranks(spikemux::test::make_machines(2, 2), [&](Transport& transport) {
    const auto scheduler = make_system_scheduler();
    const auto pool = make_thread_pool(workers);
    Communicator communicator(transport, *scheduler, {});
    const DeliveryLimits limits = {
        .ring_bytes = 0, .block_bytes = 32 << 10, .shortest_stretch = 0, .synapses_to_split = 0};
    Network network(model, communicator, *pool,
                    {.threads = 7, .compression = compression, .sharing = sharing, .delivery = limits});
    EXPECT_TRUE(std::ranges::any_of(network.stores(), &SynapseStore::has_stretches));
    const Contents drawn = drawn_for(network);
    const Contents stored = stored_in(network);
    EXPECT_FALSE(drawn.fixed.empty() || drawn.learning.empty());
    EXPECT_TRUE(stored.fixed == drawn.fixed);
    EXPECT_TRUE(stored.learning == drawn.learning);
  });
}

TEST(Network, RowsHoldWhatWasDrawn) {
  const Model model = mixed_model();
  for (const Worker workers : {1, 3}) {
    for (const Compression compression : {Compression::automatic, Compression::on}) {
      for (const Sharing sharing : {Sharing::by_target, Sharing::by_source})
        expect_rows_as_drawn(model, workers, compression, sharing);
    }
    expect_rows_as_drawn(model, workers, Compression::off, Sharing::by_target);
  }
}

// Checkpoints hold this digest, so it must not change.
TEST(ConnectionDigest, FollowsItsDefinitionAtEveryVectorWidth) {
  const Model model = mixed_model();
  const Wiring wiring(model, [](SourceId) { return true; });
  const std::vector<SourceId> targets = {3, 4, 90, 500, 799};
  for (const std::string& width : available_vector_targets()) {
    use_vector_target(width);
    wiring.draw(targets, Detail::all, [&](const ConnectionBatch& batch) {
      Digest sum = 0;
      for (std::size_t i = 0; i < batch.sources.size(); ++i) {
        const std::uint64_t ends = std::uint64_t{batch.sources[i]} << 32 | targets[batch.targets[i]];
        const std::uint64_t values =
            std::uint64_t{batch.delays[i]} << 32 | std::bit_cast<std::uint32_t>(batch.weights[i]);
        const __uint128_t product = __uint128_t{ends ^ mix(1)} * (values ^ mix(2));
        sum += static_cast<Digest>(product) ^ static_cast<Digest>(product >> 64);
      }
      EXPECT_EQ(digest_of(batch, targets), sum * (mix(batch.type) | 1)) << width;
    });
  }
  use_vector_target("");
}

TEST(SourceBins, ABinHasAtMostTwoRunsOfSlots) {
  SourceBins::Slots slots;
  EXPECT_TRUE(slots.add({.first = 100, .count = 3}));
  EXPECT_TRUE(slots.add({.first = 20, .count = 1}));
  EXPECT_TRUE(slots.add({.first = 103, .count = 2}));
  EXPECT_TRUE(slots.add({.first = 21, .count = 4}));
  EXPECT_EQ(slots.size(), 10U);
  EXPECT_EQ(slots.at(4), 104U);
  EXPECT_EQ(slots.at(5), 20U);
  EXPECT_FALSE(slots.add({.first = 50, .count = 1}));
  EXPECT_FALSE(slots.add({.first = 105, .count = UINT32_MAX - 9}));
}

TEST(Network, ChosenSynapsesAreFoundInThePoolToo) {
  const Model model = model_from(R"(
    [[synapse_type]]
    name = "learning"
    model = "stdp_pl_synapse_hom"
    [[population]]
    name = "A"
    size = 100
    model = "iaf_psc_exp"
    [[projection]]
    source = "A"
    target = "A"
    rule = "fixed_indegree"
    indegree = 7
    synapse_type = "learning"
    weight = 2.0
    delay = 3.0
  )",
                                 10);
  spikemux::test::run_ranks(spikemux::test::make_machines(1, 1), [&](Transport& transport) {
    const auto scheduler = make_system_scheduler();
    const auto workers = make_thread_pool(3);
    Communicator communicator(transport, *scheduler, {});
    Network network(model, communicator, *workers,
                    {.threads = 3, .delivery = {.block_neurons = 20, .own_row_ns = 1e30}});
    ASSERT_TRUE(network.geometry().has_pool);
    std::atomic<int> found = 0;
    visit_chosen(network, *workers, SpikeHistory(model, {}),
                 {model.projections[0].type, NeuronSet{NeuronRange{0, 100}}, NeuronSet{NeuronRange{30, 25}}},
                 [&](Worker, const LearningSynapse&, double&) { ++found; });
    EXPECT_EQ(found, 25 * 7);
  });
}

}  // namespace
}  // namespace spikemux::sim::test
