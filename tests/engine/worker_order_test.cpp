// No result depends on how far some workers are ahead of others. See the comment on Engine::Impl.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"
#include "simulator/engine/input/pending_input.hpp"
#include "support/sanitizer.hpp"

namespace spikemux::sim::test {
namespace {

/// Four areas, each of which hears itself early, and the next one late through synapses of `late_model`. The
/// first is much busier than the others. Every potential is recorded, so no input is lost unseen.
Model areas(const std::string& wiring, const std::string& late_model, double interval_ms) {
  std::string text = fmt::format(R"(
    wiring = "{}"
    [[synapse_type]]
    name = "late"
    model = "{}"
  )",
                                 wiring, late_model);
  constexpr int count = 4;
  for (int area = 0; area < count; ++area) {
    text += fmt::format(R"(
      [[population]]
      name = "A{0}"
      size = 384
      model = "iaf_psc_exp"
      params = {{ I_e = {2}, V_m = {{ distribution = "uniform", min = -70.0, max = -55.0 }} }}
      [[projection]]
      source = "A{0}"
      target = "A{0}"
      rule = "fixed_indegree"
      indegree = 40
      weight = {{ distribution = "normal", mean = -1.0, std = 2.0 }}
      delay = {{ distribution = "uniform", min = {3}, max = {5} }}
      [[projection]]
      source = "A{1}"
      target = "A{0}"
      rule = "pairwise_bernoulli"
      p = 0.1
      synapse_type = "late"
      weight = {{ distribution = "lognormal", mean = 0.0, std = 1.0 }}
      delay = {{ distribution = "uniform", min = {4}, max = {5} }}
      [[recorder]]
      name = "V{0}"
      model = "multimeter"
      target = "A{0}"
      record_from = ["V_m"]
      interval = 10.0
    )",
                        area, (area + 1) % count, area == 0 ? 1500 : 500, interval_ms, 2 * interval_ms,
                        3 * interval_ms);
  }
  return model_from(text, spikemux::test::is_sanitized ? 40 : 200);
}

struct Way {
  const char* name;
  Layout layout;
};

std::ostream& operator<<(std::ostream& out, const Way& way) { return out << way.name; }

const std::array ways = {
    Way{"Posts", {.sharing = Sharing::by_target}},
    Way{"OwnRows", {.processes = 2, .sharing = Sharing::by_target, .apart = true}},
    Way{"SharedRows",
        {.processes = 2,
         .sharing = Sharing::by_source,
         .delivery = {.block_bytes = 16 << 10, .synapses_to_split = 0},
         .apart = true}},
    Way{"Rings", {.delivery = {.block_neurons = 32, .piece_deliveries = 10, .own_row_ns = 0}}},
    Way{"RingsAndPool", {.processes = 2, .delivery = {.block_neurons = 70, .own_row_ns = 30}}},
    Way{"QueuesAndPool",
        {.delivery = {.ring_bytes = 0, .block_neurons = 64, .piece_deliveries = 10, .own_row_ns = 1e30}}},
    Way{"KeptRows",
        {.delivery = {.ring_bytes = 0, .block_neurons = 64, .shortest_part_due = 0, .own_row_ns = 0}}}};

class HeldWorkers : public testing::TestWithParam<Way> {
 protected:
  /// The second half begins with a load.
  static void expect_the_reference(const Model& model) {
    Layout layout = GetParam().layout;
    layout.threads = layout.workers = 3;
    layout.holds_workers = true;
    const Outcome expected = reference_outcome(model, false);
    ASSERT_GT(expected.record.size(), model.neurons());
    Trial trial(model, false);
    EXPECT_EQ(trial.run_to(model.last_step / 2, layout).run_to(model.last_step, layout).outcome, expected);
  }
};

INSTANTIATE_TEST_SUITE_P(, HeldWorkers, testing::ValuesIn(ways), testing::PrintToStringParamName());

TEST_P(HeldWorkers, DeliverThroughStaticSynapses) {
  expect_the_reference(areas("by-target", "static_synapse", 1.5));
}

TEST_P(HeldWorkers, DeliverWhereIntervalsEndInsideWindows) {
  expect_the_reference(areas("by-target", "static_synapse", 0.5));
}

TEST_P(HeldWorkers, DeliverThroughDrawnSynapses) {
  expect_the_reference(areas("by-source", "tsodyks2_synapse", 1.5));
}

TEST_P(HeldWorkers, Learn) { expect_the_reference(areas("by-target", "stdp_pl_synapse_hom", 1.5)); }

TEST(WorkerOrder, ALoadLeavesNoQueueToBeAddedUpWhileAnotherWorkerTakesIt) {
  const InputGrid grid(areas("by-target", "stdp_pl_synapse_hom", 1.5));
  constexpr std::uint32_t size = 256;
  const auto workers = make_thread_pool(32);
  const InputGeometry geometry(
      {.neurons_per_worker = size, .workers = workers->size(), .interval_steps = 15, .longest_delay = 45},
      Sharing::by_source, grid, {.block_bytes = InputGeometry::largest_block_bytes});
  PendingInput input(geometry, grid, *workers, 0);
  for (std::uint32_t position = 0; position < size; ++position) {
    for (Step arrival = 1; arrival <= 15; ++arrival) input.add_sum(0, position, arrival, false, 0, 1.0);
  }

  const std::vector<SourceId> neurons(size);
  for (const Worker worker : {0, 1}) input.begin_taking(worker);
  const InputRows rows = input.take(1, 0, {1, 5}, neurons);
  input.bound_queues(0);  // as after its first late rows
  EXPECT_EQ(rows.take(0, false), 1.0);
}

}  // namespace
}  // namespace spikemux::sim::test
