// The ways to deliver: packed records, rings, queues, late rows, and spikes as pending input.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"
#include "simulator/numerics/vector_targets.hpp"

namespace spikemux::sim::test {
namespace {

constexpr std::string_view drawn_weight = R"({ distribution = "normal", mean = 12.0, std = 1.2, min = 0.0 })";
constexpr std::string_view drawn_delay = R"({ distribution = "uniform", min = 1.5, max = 7.5 })";

std::string population(std::string_view name, int size) {
  return fmt::format(R"(
    [[population]]
    name = "{0}"
    size = {1}
    model = "iaf_psc_exp"
    params = {{ V_m = {{ distribution = "normal", mean = -60.0, std = 3.0 }} }}
    [[stimulus]]
    model = "poisson_generator"
    target = "{0}"
    rate = 3000
    weight = 62.0
  )",
                     name, size);
}

std::string projection(std::string_view source, int indegree, std::string_view weight,
                       std::string_view delay = drawn_delay, std::string_view type = "static_synapse") {
  return fmt::format(R"(
    [[projection]]
    source = "{}"
    target = "n"
    rule = "fixed_indegree"
    indegree = {}
    weight = {}
    delay = {}
    synapse_type = "{}"
  )",
                     source, indegree, weight, delay, type);
}

std::string balanced_network(std::string_view excitatory_weight = drawn_weight) {
  return population("n", 300) + projection("n", 80, excitatory_weight) +
         projection("n", 20, R"({ distribution = "normal", mean = -60.0, std = 6.0, max = 0.0 })");
}

Layout layout_with(Sharing sharing, DeliveryLimits limits) {
  return {.processes = 2,
          .threads = 6,
          .workers = 3,
          .sharing = sharing,
          .delivery = limits,
          .saves_at = 195,
          .apart = true};
}

const std::vector<Layout> ways = {
    layout_with(Sharing::by_source, {.shortest_stretch = 0}),                     // sorted rows
    layout_with(Sharing::by_target, {}),                                          // direct
    layout_with(Sharing::by_target, {.synapses_to_split = 0}),                    // the same with late rows
    layout_with(Sharing::by_target, {.ring_bytes = 0}),                           // queues of a worker's own
    layout_with(Sharing::by_source, {}),                                          // one tile for each worker
    layout_with(Sharing::by_source, {.block_bytes = 0, .synapses_to_split = 0}),  // tiles of 8, and late rows
    layout_with(Sharing::by_source, {.synapses_to_split = 0, .late_rows = 5})};   // too many to keep

void expect_reference_in_every_way(const Model& model) {
  for (const bool audit : {false, true}) {
    const Outcome expected = reference_outcome(model, audit);
    ASSERT_GT(expected.record.size(), 300);
    for (const Layout& layout : ways) {
      EXPECT_EQ(Trial(model, audit).run_to(310, layout).run_to(model.last_step, layout, 100).outcome,
                expected)
          << layout;
    }
  }
}

TEST(Ways, ChangeNoSpikeThroughSavesAndRollbacks) {
  expect_reference_in_every_way(model_from(balanced_network(), 60));
}

TEST(Ways, ChangeNoSpikeAtAnyVectorWidth) {
  const Model model = model_from(balanced_network(), 40);
  const Outcome expected = reference_outcome(model, false);
  for (const std::string& target : available_vector_targets()) {
    use_vector_target(target);
    for (const Layout& layout : ways) EXPECT_EQ(simulate(model, layout, false), expected) << target << layout;
  }
  use_vector_target("");
}

TEST(Ways, ChangeNoSpikeWithWeightsOfManySizes) {
  expect_reference_in_every_way(
      model_from(balanced_network(R"({ distribution = "lognormal", mean = 0.0, std = 2.2 })"), 60));
}

// The currents show a sum's last bit. With an in-degree of 2 few cells need a further plane, and with 60
// most.
TEST(Ways, ChangeNoBitWhereTinyAndLargeWeightsShareASum) {
  const std::string start = R"(
    [[synapse_type]]
    name = "depressing"
    model = "tsodyks2_synapse"
    [[recorder]]
    name = "currents"
    model = "multimeter"
    target = "n"
    record_from = ["I_syn_ex"]
  )" + balanced_network();
  for (const int indegree : {2, 60}) {
    for (const std::string_view type : {"static_synapse", "depressing"}) {
      const auto tiny = R"({ distribution = "lognormal", mean = -25.0, std = 12.0, max = 100.0 })";
      const Model model = model_from(start + projection("n", indegree, tiny, drawn_delay, type), 60);
      expect_reference_in_every_way(model);
      Trial first(model), second(model);
      first.run_to(310, ways.front());
      second.run_to(310, ways[1]);
      for (SourceId neuron = 0; neuron < 300; ++neuron) ASSERT_EQ(first.item(neuron), second.item(neuron));
    }
  }
}

TEST(Ways, ChangeNoSpikeWithWeightsThatNeedDoubles) {
  expect_reference_in_every_way(
      model_from(balanced_network(R"({ distribution = "lognormal", mean = 2.0, std = 1.0 })"), 60));
}

TEST(Ways, ChangeNoSpikeBesideSynapsesWithState) {
  const std::string learning = "[[synapse_type]]\nname = \"stdp\"\nmodel = \"stdp_pl_synapse_hom\"\n";
  expect_reference_in_every_way(
      model_from(learning + balanced_network() + projection("n", 20, drawn_weight, drawn_delay, "stdp"), 60));
}

// Volleys of 400 make the queues so long that their writers add them up, side by side.
TEST(Ways, ChangeNoSpikeInABurst) {
  const std::string volleys = R"(
    [[population]]
    name = "choir"
    size = 400
    model = "parrot_neuron"
    [[stimulus]]
    model = "spike_generator"
    target = "choir"
    spike_times = [3.0, 18.5, 30.1]
  )";
  expect_reference_in_every_way(model_from(balanced_network() + volleys +
                                               projection("choir", 400, "61.3", "4.0") +
                                               projection("choir", 400, "-60.9", "4.0"),
                                           60));
}

TEST(LongRows, ChangeNoSpike) {
  expect_reference_in_every_way(model_from(population("n", 300) + projection("n", 900, "0.4"), 60));
}

double bytes_per_synapse(const std::string& network) {
  const Model model = model_from(network, 20);
  Trial trial(model);
  EXPECT_EQ(trial.run_to(model.last_step, {}).outcome, reference_outcome(model));
  return static_cast<double>(trial.stats[0].synapse_bytes) / static_cast<double>(trial.stats[0].synapses);
}

TEST(Records, HoldOnlyWhatVaries) {
  const std::string neurons = population("n", 1500);
  EXPECT_NEAR(
      bytes_per_synapse(neurons + projection("n", 40, "12.1", "1.5") + projection("n", 10, "-60.3", "1.5")),
      2, 0.02);
  EXPECT_NEAR(bytes_per_synapse(neurons + projection("n", 40, "12.1")), 3, 0.02);
  EXPECT_NEAR(bytes_per_synapse(neurons + projection("n", 40, drawn_weight, "1.5")), 5, 0.02);
  EXPECT_NEAR(bytes_per_synapse(neurons + projection("n", 40, drawn_weight)), 6, 0.02);
}

TEST(Records, TellManyGivenWeightsApart) {
  for (const int weights : {3, 9, 17, 70}) {
    std::string network = population("n", 200);
    for (int i = 0; i < weights; ++i) network += projection("n", 4, fmt::format("{}", 0.7 * i - 20.1), "1.5");
    EXPECT_LT(bytes_per_synapse(network), 2.2) << weights;
  }
}

TEST(SpikesInFlight, StandForThePendingSumsOfAStaticModel) {
  const Model model = model_from(balanced_network(), 60);
  Trial one(model);
  Trial many(model);
  one.run_to(450, {});
  many.run_to(450, {3, 4, 2, Compression::on, Sharing::by_source});
  std::size_t bytes = 0;
  for (SourceId neuron = 0; neuron < 300; ++neuron) {
    EXPECT_EQ(one.item(neuron), many.item(neuron));
    bytes += one.item(neuron).size();
  }
  EXPECT_LT(bytes, 300 * 48);
}

TEST(SpikesInFlight, LastOnlyAsLongAsTheirSourcesDelays) {
  const std::string slow_loop = R"(
    [[population]]
    name = "slow"
    size = 1
    model = "iaf_psc_delta"
    [[projection]]
    source = "slow"
    target = "slow"
    rule = "one_to_one"
    delay = 200
  )";
  const Model plain = model_from(balanced_network(), 100);
  const Model with_loop = model_from(balanced_network() + slow_loop, 100);
  Trial one(plain);
  Trial other(with_loop);
  one.run_to(900, {});
  other.run_to(900, {2, 2, 2});
  for (SourceId neuron = 0; neuron < 300; ++neuron)
    EXPECT_EQ(one.item(neuron).size(), other.item(neuron).size());
  EXPECT_EQ(other.run_to(with_loop.last_step, {3, 1, 1}).outcome, reference_outcome(with_loop));
}

// 16 bits of delay, 15 of a worker's neurons and one of the worker.
TEST(Ways, UseAll32BitsOfAnAddress) {
  const Model model = model_from(R"(
    [[population]]
    name = "n"
    size = 33000
    model = "iaf_psc_delta"
    params = { V_m = { distribution = "uniform", min = -70.0, max = -54.0 } }
    [[projection]]
    source = "n"
    target = "n"
    rule = "fixed_indegree"
    indegree = 4
    weight = 20
    delay = { distribution = "lognormal", mean = 0.0, std = 4.0, min = 0.1, max = 6500.0 }
  )",
                                 2);
  const Outcome expected =
      simulate(model, {.threads = 2, .workers = 2, .sharing = Sharing::by_target}, false);
  ASSERT_GT(expected.record.back().step, 10);
  EXPECT_EQ(simulate(model, {.threads = 2, .workers = 2, .sharing = Sharing::by_source}, false), expected);
}

/// The memory of the input after every source has fired so many times at once: 10,000 deliveries for each.
double bytes_after_burst(int repeats, const Layout& layout) {
  std::string times = "1.0";
  while (--repeats > 0) times += ", 1.0";
  const Model model = model_from(
      population("n", 100) +
          fmt::format("[[population]]\nname = \"choir\"\nsize = 100\nmodel = \"parrot_neuron\"\n"
                      "[[stimulus]]\nmodel = \"spike_generator\"\ntarget = \"choir\"\nspike_times = [{}]\n",
                      times) +
          projection("choir", 100, "0.01", R"({ distribution = "uniform", min = 1.5, max = 20.0 })"),
      25);
  Trial trial(model, false);
  trial.run_to(model.last_step, layout);
  EXPECT_EQ(trial.outcome, reference_outcome(model, false));
  return static_cast<double>(trial.stats[0].neuron_bytes);
}

TEST(Ways, KeepAFullBurstWithLongDelaysInBoundedMemory) {
  Layout layout =
      layout_with(Sharing::by_target, {.ring_bytes = 0, .synapses_to_split = 0, .late_rows = 1000});
  layout.workers = 1;
  // The smaller burst must reach the bound too, whenever its spikes come.
  EXPECT_LT(bytes_after_burst(1600, layout), 1.1 * bytes_after_burst(400, layout));
}

// How many workers reach their bounds depends on the timing, so this one has a limit of its own.
TEST(Ways, KeepABurstBoundedWhereWorkIsShared) {
  const double unbounded = 1600 * 10000 / 2.0 * 6;
  EXPECT_LT(
      bytes_after_burst(1600, layout_with(Sharing::by_source, {.synapses_to_split = 0, .late_rows = 1000})),
      unbounded / 8);
}

}  // namespace
}  // namespace spikemux::sim::test
