// Synapses that are drawn at each spike, where workers have many blocks and take over each other's.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"
#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/plan/plan.hpp"

namespace spikemux::sim::test {
namespace {

/// Only every third block has synapses, so one of three workers has all the work.
Model lopsided_model(const std::string& weight) {
  std::string text = R"(wiring = "by-source"
    [[population]]
    name = "A"
    size = 6144
    model = "iaf_psc_exp"
    params = { I_e = 420.0, V_m = { distribution = "uniform", min = -70.0, max = -55.0 } }
  )";
  for (int first = 1; first < 6144; first += 3 * 256) {
    text += fmt::format(R"(
      [[projection]]
      source = "A"
      target = {{ first = {}, last = {} }}
      rule = "fixed_indegree"
      indegree = 300
      weight = {}
      delay = {{ distribution = "uniform", min = 1.5, max = 3 }}
    )",
                        first, first + 255, weight);
  }
  return model_from(text, 30);
}

TEST(DrawnSynapses, EqualTheReferenceIfWorkersAddToTheRingsOfOthers) {
  for (const char* weight : {"{ distribution = 'normal', mean = -3, std = 0.3 }",
                             "{ distribution = 'normal', mean = 1, std = 9 }"}) {
    const Model model = lopsided_model(weight);
    const Outcome expected = reference_outcome(model, false);
    EXPECT_GT(expected.synaptic_events, 400000U);
    EXPECT_EQ(simulate(model, {.threads = 3, .workers = 3, .delivery = {.block_neurons = 256}}, false),
              expected);
  }
}

TEST(DrawnSynapses, KeepAllDigitsOfAGivenJumpWhetherTheyAreDrawnOrStored) {
  const Model model = model_from(R"(wiring = "by-source"
    [[population]]
    name = "sources"
    size = 40
    model = "iaf_psc_exp"
    params = { V_m = 0.0 }
    [[population]]
    name = "jumping"
    size = 30
    model = "iaf_psc_delta"
    params = { V_m = 0.0, E_L = 0.0, V_th = 9.0, tau_m = 1e100 }
    [[projection]]
    source = "sources"
    target = { first = 1, last = 70 }
    rule = "fixed_indegree"
    indegree = 1
    weight = 0.3
    [[projection]]
    source = "sources"
    target = "jumping"
    rule = "fixed_indegree"
    indegree = 1
    weight = 0.7
    delay = 3
    [[recorder]]
    name = "V"
    model = "multimeter"
    target = "jumping"
    record_from = ["V_m"]
    interval = 2
  )",
                                 2);
  const Outcome expected = reference_outcome(model);
  ASSERT_EQ(expected.samples.size(), 30U);
  for (const Sample& sample : expected.samples) ASSERT_EQ(sample.value, 0.3);
  for (const std::uint32_t block : {1, 256})
    EXPECT_EQ(simulate(model, {.delivery = {.block_neurons = block}}), expected);
}

TEST(DrawnSynapses, TakeThePlannedMemory) {
  const Model model = lopsided_model("2.0");
  const EngineStats stats = Trial(model, false).run_to(15, {}).stats.front();
  const Plan planned = plan(model, 1, 1, {}, 6);
  EXPECT_LT(stats.synapse_bytes, stats.synapses / 20);
  EXPECT_NEAR(static_cast<double>(stats.synapse_bytes), planned.synapse_bytes, 600);  // an empty store
}

TEST(DrawnSynapses, GetTheLargestBlocksThatLeaveTheThreadsEven) {
  const Model model = lopsided_model("2.0");
  EXPECT_EQ(block_size_for_drawing(model, 2), 1024U);
  EXPECT_EQ(block_size_for_drawing(model, 4), 768U);
  EXPECT_EQ(block_size_for_drawing(model, 20), 512U);
  EXPECT_EQ(block_size_for_drawing(model, 48), 256U);
}

}  // namespace
}  // namespace spikemux::sim::test
