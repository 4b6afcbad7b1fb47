// The ways in which rows of learning synapses are batched, and their weights saved.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"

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

// A step brings each target a few synapses of the first two types, so their rows share what they see of it.
// Those types differ in their delays and their targets, and the third has two delays.
TEST(Learning, EqualsTheReferenceWhetherOrNotRowsShareTheirTargets) {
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

}  // namespace
}  // namespace spikemux::sim::test
