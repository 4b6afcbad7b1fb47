// The ways in which rows of learning synapses are batched, and their weights saved.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"
#include "simulator/numerics/vector_targets.hpp"

namespace spikemux::sim::test {
namespace {

/// Its neurons often fire twice in an interval.
std::string population(std::string_view name, int size, double drive_hz) {
  return fmt::format(R"(
    [[population]]
    name = "{0}"
    size = {1}
    model = "iaf_psc_exp"
    params = {{ t_ref = 0.3, tau_syn_ex = 0.3, tau_minus = {{ distribution = "uniform", min = 10.0, max = 30.0 }} }}
    [[stimulus]]
    model = "poisson_generator"
    target = "{0}"
    rate = {2}
    weight = 20000.0
  )",
                     name, size, drive_hz);
}

std::string learning_type(std::string_view name) {
  return fmt::format(R"(
    [[synapse_type]]
    name = "{}"
    model = "stdp_pl_synapse_hom"
    params = {{ lambda = 0.01, alpha = 0.2, tau_plus = 3.0 }}
  )",
                     name);
}

std::string projection(std::string_view target, std::string_view type, int indegree, double delay_ms) {
  return fmt::format(R"(
    [[projection]]
    source = "sources"
    target = "{}"
    rule = "fixed_indegree"
    indegree = {}
    weight = 1.0
    delay = {:.1f}
    synapse_type = "{}"
  )",
                     target, indegree, delay_ms, type);
}

TEST(Learning, EqualsTheReferenceWithSeveralTypesAndRepeatedSpikes) {
  const Model model = model_from(
      learning_type("near") + learning_type("far") + learning_type("mixed") + population("sources", 300, 80) +
          population("slow", 13, 30) + population("fast", 10, 900) + projection("slow", "near", 400, 1.5) +
          projection("fast", "near", 400, 1.5) + projection("fast", "far", 400, 6.0) +
          projection("slow", "mixed", 300, 1.5) + projection("fast", "mixed", 300, 2.5),
      150);
  const Outcome expected = reference_outcome(model);
  ASSERT_GT(expected.record.size(), 3000);
  const Layout own_rows{.threads = 2, .workers = 2, .sharing = Sharing::by_target};
  const Layout shared_rows{.threads = 3, .workers = 3, .sharing = Sharing::by_source};
  const Layout short_runs{.processes = 2, .threads = 3, .workers = 1, .compression = Compression::off};
  EXPECT_EQ(simulate(model, own_rows), expected);
  EXPECT_EQ(
      Trial(model).run_to(400, short_runs).run_to(800, shared_rows).run_to(model.last_step, own_rows).outcome,
      expected);
}

// A batch for one tile is halved until each part has one window, of which these delays span 1, 3 and 14.
TEST(Learning, QueuesLongRowsOfOneBlockByWindowAtEveryVectorWidth) {
  for (const char* longest : {"1.5", "4.5", "20.0"}) {
    std::string wiring = projection("targets", "any", 2000, 1.5);
    wiring.replace(wiring.find("1.0"), 3, "20.0");  // so that the weights decide when the targets fire
    wiring.replace(wiring.find("1.5"), 3,
                   fmt::format(R"({{ distribution = "uniform", min = 1.49, max = {} }})", longest));
    const Model model = model_from(
        learning_type("any") + population("targets", 50, 100) + population("sources", 1000, 30) + wiring, 50);
    const Outcome expected = reference_outcome(model);
    for (const std::string& target : available_vector_targets()) {
      use_vector_target(target);
      EXPECT_EQ(
          simulate(model, {.threads = 2, .workers = 2, .delivery = {.ring_bytes = 0, .block_neurons = 64}}),
          expected)
          << longest << ' ' << target;
    }
    use_vector_target("");
  }
}

const Layout in_blocks{.threads = 3, .workers = 3, .delivery = {.block_neurons = 4000}};

// Their traces are passed in several sections, and the two feeds' rows are read at different times.
TEST(Learning, BlocksShareTheTracesOfManySources) {
  const Model model =
      model_from(learning_type("any") + population("near", 5, 100) + population("sources", 70000, 40) +
                     population("far", 5, 100) + projection("near", "any", 9000, 1.0) +
                     projection("far", "any", 9000, 3.0),
                 40);
  EXPECT_EQ(Trial(model).run_to(205, in_blocks).run_to(model.last_step, in_blocks).outcome,
            reference_outcome(model));
}

// The second spike comes just before the histories are trimmed, when its late rows have not yet been read.
TEST(Learning, LateRowsFindTheSpikesThatTheirSourcesTraceNoLongerNeeds) {
  const std::string source = R"(
    [[population]]
    name = "sources"
    size = 1
    model = "parrot_neuron"
    [[stimulus]]
    model = "spike_generator"
    target = "sources"
    spike_times = [60.0, 197.5]
    delay = 1.0
  )";
  const Model model =
      model_from(learning_type("any") + source + population("fast", 5, 500) +
                     projection("fast", "static_synapse", 1, 1.0) + projection("fast", "any", 1, 3.0),
                 210);
  EXPECT_EQ(simulate(model, in_blocks), reference_outcome(model));
}

}  // namespace
}  // namespace spikemux::sim::test
