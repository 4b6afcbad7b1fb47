// Delivery by blocks of consecutive neurons.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "engine/harness.hpp"
#include "simulator/engine/layout/feeds.hpp"
#include "simulator/engine/layout/pool.hpp"
#include "simulator/engine/layout/share.hpp"
#include "simulator/engine/plan/plan.hpp"
#include "simulator/engine/rows/row_index.hpp"
#include "simulator/numerics/vector_targets.hpp"

namespace spikemux::sim::test {
namespace {

struct Cortex {
  int areas = 6;
  int size = 150;
  int indegree = 60;
  std::string weight = R"({ distribution = "lognormal", mean = 2.0, std = 1.0 })";
  std::string distant_type = "static_synapse";
  /// All of the first area fire at 5 ms and some steps after it.
  bool bursts = false;

  /// Each area hears itself over short delays, and the next one over long ones.
  Model model() const {
    std::string text = fmt::format("[[synapse_type]]\nname = 'distant'\nmodel = '{}'\n", distant_type);
    for (int area = 0; area < areas; ++area) {
      text += fmt::format(R"(
        [[population]]
        name = "A{0}"
        size = {2}
        model = "iaf_psc_exp"
        params = {{ I_e = 390.0, t_ref = 0.1, V_m = {{ distribution = "uniform", min = -70.0, max = -55.0 }} }}
        [[projection]]
        source = "A{0}"
        target = "A{0}"
        rule = "fixed_indegree"
        indegree = {3}
        weight = {5}
        delay = {{ distribution = "uniform", min = 1.5, max = 4.5 }}
        [[projection]]
        source = "A{1}"
        target = "A{0}"
        rule = "fixed_indegree"
        indegree = {4}
        synapse_type = "distant"
        weight = {5}
        delay = {{ distribution = "uniform", min = 3.0, max = 14.0 }}
        [[recorder]]
        name = "V{0}"
        model = "multimeter"
        target = "A{0}"
        neurons = 3
        record_from = ["V_m"]
      )",
                          area, (area + 1) % areas, size, indegree, indegree / 4, weight);
    }
    if (bursts) {
      text += R"(
        [[stimulus]]
        model = "spike_generator"
        target = "A0"
        spike_times = [4.0]
        weight = 40000.0
      )";
    }
    return model_from(text, 45);
  }
};

std::uint32_t block_size(const Model& model, Rank processes, const EngineOptions& options) {
  return options.placement(model, processes).block_size();
}

TEST(Blocks, AreChosenForAreasAndFillAllThreads) {
  const Model areas = Cortex{.areas = 32, .size = 125'000, .indegree = 8000}.model();
  EXPECT_EQ(block_size(areas, 256, {.threads = 48}), 326U);
  EXPECT_EQ(block_size(areas, 1000, {.threads = 8}), 250U);
  EXPECT_EQ(block_size(areas, 256, {.threads = 48, .sharing = Sharing::by_source}), 1U);
  EXPECT_EQ(block_size(areas, 256, {.threads = 48, .compression = Compression::off}), 1U);
  const Model uniform = Cortex{.areas = 1, .size = 4'000'000, .indegree = 8000}.model();
  EXPECT_EQ(block_size(uniform, 256, {.threads = 48}), 1U);
}

TEST(Blocks, EqualTheReferenceOnEveryWayToTheSums) {
  const DeliveryLimits rings = {.block_neurons = 70, .piece_deliveries = 10};
  const DeliveryLimits kept = {.ring_bytes = 0, .block_neurons = 100, .shortest_part_due = 0};
  const DeliveryLimits queued = {.ring_bytes = 0, .block_neurons = 33, .shortest_part_due = 1e9};
  const DeliveryLimits pooled = {.block_neurons = 20, .piece_deliveries = 10, .own_row_ns = 1e30};
  const std::vector<Cortex> cortices = {
      {},
      {.weight = "4.0", .bursts = true},
      {.areas = 2, .indegree = 1500, .weight = "0.05", .distant_type = "tsodyks2_synapse", .bursts = true},
      {.weight = R"({ distribution = "lognormal", mean = -6.0, std = 4.0, max = 50.0 })",
       .distant_type = "stdp_pl_synapse_hom"}};
  for (const Cortex& cortex : cortices) {
    const Model model = cortex.model();
    const Outcome expected = reference_outcome(model, false);
    ASSERT_GE(expected.record.size(), model.neurons());
    for (const std::string& width : available_vector_targets()) {
      use_vector_target(width);
      Trial trial(model, false);
      // Each way saves in the middle of the burst's input, and loads what another has saved.
      for (Step stop = 41;
           const DeliveryLimits& limits : {kept, rings, queued, kept, rings, pooled, queued, pooled})
        trial.run_to(stop += 23, {.processes = 2, .threads = 3, .workers = 3, .delivery = limits});
      EXPECT_EQ(trial.run_to(model.last_step, {.delivery = kept}).outcome, expected)
          << width << ' ' << cortex.weight;
    }
    use_vector_target("");
  }
}

/// Held workers make processes late, so the others read parts and add up their next input meanwhile.
TEST(Blocks, EqualTheReferenceWhereAProcessWorksAheadOfTheLastFrame) {
  const std::vector<Cortex> cortices = {
      {.indegree = 600, .weight = "0.1", .distant_type = "tsodyks2_synapse", .bursts = true},
      {.indegree = 400,
       .weight = R"({ distribution = "lognormal", mean = -6.0, std = 4.0, max = 50.0 })",
       .distant_type = "stdp_pl_synapse_hom"}};
  for (const Cortex& cortex : cortices) {
    const Model model = cortex.model();
    Trial trial(model, false);
    for (Step stop = 0; const double shortest_part_due : {0.0, 1e9, 0.0}) {
      stop = std::min(stop + 157, model.last_step);
      trial.run_to(stop, {.processes = 5,
                          .threads = 2,
                          .workers = 2,
                          .delivery = {.ring_bytes = 0,
                                       .block_neurons = 60,
                                       .piece_deliveries = 10,
                                       .shortest_part_due = shortest_part_due,
                                       .deliveries_to_add_ahead = 0},
                          .saves_at = stop - 50,
                          .apart = true,
                          .holds_workers = true});
    }
    EXPECT_EQ(trial.outcome, reference_outcome(model, false)) << cortex.weight;
  }
}

TEST(Blocks, PoolTheShortRowsThatSeveralOfThemHave) {
  const Model model = Cortex{.areas = 8, .size = 125'000, .indegree = 4000}.model();
  const RowTypes row_types(model, {}, false, Placement::blocks(model.neurons(), 500, 500), 4);
  std::vector<std::vector<Feed>> feeds;
  for (const SourceId first : {0, 1000, 2000, 500'000, 249'999})
    feeds.push_back(feeds_of(model, row_types, {first, 500}));
  const std::vector<Feed> pool =
      pool_feeds(model, row_types, {500, 4, 15, 140, {}, 500, 45}, InputGrid(model), {}, feeds);
  ASSERT_EQ(pool.size(), 1U);
  EXPECT_EQ(pool[0].sources, (SourceRange{125'000, 250'000}));
  EXPECT_DOUBLE_EQ(pool[0].synapses, 3 * 500 * 1000);
  EXPECT_EQ(feeds[0].size(), 1U);
  EXPECT_EQ(feeds[3].size(), 2U);
  // The last block has one neuron of the pooled area, whose short delays must stay out.
  EXPECT_EQ(pool[0].delays.first, 30U);
}

TEST(Blocks, KeepTheOrderOfLearnedWeightsWherePooledSourcesLieAmongTheirOwn) {
  // Each area is a block. All hear areas 1 and 4, and only one hears any other.
  std::string text = "[[synapse_type]]\nname = 'learning'\nmodel = 'stdp_pl_synapse_hom'\n";
  for (int area = 0; area < 6; ++area) {
    text += fmt::format(R"(
      [[population]]
      name = "A{0}"
      size = 40
      model = "iaf_psc_exp"
      params = {{ I_e = 500.0, V_m = {{ distribution = "uniform", min = -70.0, max = -55.0 }} }}
      [[recorder]]
      name = "W{0}"
      model = "weight_sampler"
      target = "A{0}"
      synapse_type = "learning"
      interval = 20.0
    )",
                        area);
    for (const int source : {4, 5 - area, 1}) {
      text += fmt::format(R"(
        [[projection]]
        source = "A{}"
        target = "A{}"
        rule = "fixed_indegree"
        indegree = 30
        synapse_type = "learning"
        weight = {{ distribution = "uniform", min = 1.0, max = 9.0 }}
        delay = {{ distribution = "uniform", min = 1.5, max = {} }}
      )",
                          source, area, 2.5 + source);
    }
  }
  const Model model = model_from(text, 80);
  const auto in_blocks = [](double own_row_ns) {
    return Layout{.threads = 3, .workers = 3, .delivery = {.block_neurons = 40, .own_row_ns = own_row_ns}};
  };
  Trial trial(model);
  const auto own_bytes = trial.run_to(210, in_blocks(0)).stats[0].exchange.table_bytes;
  EXPECT_LT(trial.run_to(530, in_blocks(1e30)).stats[0].exchange.table_bytes, own_bytes / 2);
  EXPECT_EQ(trial.run_to(model.last_step, {}).outcome, reference_outcome(model));
}

TEST(Blocks, AProcessHearsOnlyTheAreasOfItsFeedsAsPlanned) {
  const Model model = Cortex{.size = 2000}.model();
  const DeliveryLimits limits = {.block_neurons = 2000};
  Trial trial(model, false);
  trial.run_to(model.last_step, {.processes = 6, .delivery = limits});
  EXPECT_EQ(trial.entries, 2 * trial.outcome.record.size());

  const double once_an_interval_hz = 1000 / 1.5;
  const Plan planned = plan(model, 6, 1, {.delivery = limits}, once_an_interval_hz);
  EXPECT_NEAR(planned.entries, 2.0 * model.neurons(), 1);
  EXPECT_NEAR(planned.synapse_bytes / trial.stats[0].synapse_bytes, 1, 0.01);
}

TEST(Blocks, APlanKnowsThePoolAndTheTraces) {
  const Model model = Cortex{.areas = 2, .size = 5000, .distant_type = "stdp_pl_synapse_hom"}.model();
  const DeliveryLimits limits = {.block_neurons = 250, .own_row_ns = 1e30};
  const EngineStats built = Trial(model, false).run_to(15, {.delivery = limits}).stats[0];
  const Plan planned = plan(model, 1, 1, {.delivery = limits}, 10);
  EXPECT_NEAR(planned.synapse_bytes / built.synapse_bytes, 1, 0.01);
  EXPECT_NEAR(planned.table_bytes / built.exchange.table_bytes, 1, 0.2);
}

TEST(Blocks, OverlappingProjectionsMakeOneFeed) {
  const Model model = Cortex{.size = 5000}.model();
  const RowTypes row_types(model, {}, false, Placement::blocks(model.neurons(), 1, 30), 1);
  const std::vector<Feed> feeds = feeds_of(model, row_types, {4990, 30});
  ASSERT_EQ(feeds.size(), 3U);
  EXPECT_EQ(feeds[1].sources, (SourceRange{5000, 10'000}));
  EXPECT_EQ(feeds[1].delays, (Interval{15, 140}));
  EXPECT_DOUBLE_EQ(feeds[1].synapses, 10 * 15 + 20 * 60);
  EXPECT_EQ(feeds[2].delays, (Interval{30, 140}));
}

TEST(Blocks, ThoseOfALastRoundAreSpreadOverAllWorkers) {
  const Share share(Placement::blocks(595, 1, 100), 0, 4, 4);
  ASSERT_EQ(share.blocks(), 6U);
  EXPECT_EQ(share.of_block(5).size(), 95U);
  EXPECT_EQ(share.home_of(3, 0.9), 3U);
  const std::vector homes = {share.home_of(4, 0), share.home_of(4, 0.5), share.home_of(5, 0),
                             share.home_of(5, 0.5)};
  EXPECT_EQ(homes, (std::vector<Worker>{0, 1, 2, 3}));
  for (SourceId neuron = 0; neuron < 595; ++neuron)
    EXPECT_EQ(share.neurons()[share.position_of(neuron)], neuron);
}

TEST(Blocks, AnIndexFindsRowsOfEveryLength) {
  std::mt19937 random(1);
  for (const std::uint32_t longest : {1, 15, 16, 255, 256, 1'000'000}) {
    std::vector<std::uint32_t> lengths(10'001, longest);
    std::generate_n(lengths.begin(), 3000, [&] { return random() % (longest + 1); });
    RowIndex index(7, lengths);
    std::vector<std::uint64_t> words(index.words());
    index.fill(lengths, words.data());
    Slot next = Slot{1} << 33;
    index.attach(words.data(), next);
    for (SourceId source = 7; const std::uint32_t length : lengths) {
      const Row row = index.row_of(source++);
      ASSERT_EQ(std::pair(row.first, row.count), std::pair(next, length)) << longest;
      next += length;
      ASSERT_EQ(index.slot_with(static_cast<std::uint32_t>(next), row.source), next);
    }
  }
}

TEST(Blocks, EqualTheReferenceIfLateRowsReachManyRingsDuringTheUpdate) {
  const Model model = model_from(R"(
    [[population]]
    name = "A"
    size = 1536
    model = "iaf_psc_exp"
    params = { I_e = 600.0, V_m = { distribution = "uniform", min = -70.0, max = -55.0 } }
    [[projection]]
    source = "A"
    target = "A"
    rule = "fixed_indegree"
    indegree = 900
    weight = -1
    delay = 1
    [[projection]]
    source = "A"
    target = "A"
    rule = "fixed_indegree"
    indegree = 200
    weight = -2
    delay = 2
  )",
                                 100);
  const Outcome expected = reference_outcome(model, false);
  EXPECT_GT(expected.synaptic_events, 1000000U);
  Layout layout{.processes = 2, .threads = 3, .workers = 3, .delivery = {.block_neurons = 16}};
  EXPECT_EQ(simulate(model, layout, false), expected);
  layout.holds_workers = true;
  EXPECT_EQ(simulate(model, layout, false), expected);
}

}  // namespace
}  // namespace spikemux::sim::test
