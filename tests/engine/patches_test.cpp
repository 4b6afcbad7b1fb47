// Which process gets which neurons of a sheet.
#include "simulator/engine/layout/patches.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/harness.hpp"
#include "simulator/engine/plan/plan.hpp"
#include "simulator/space/layer.hpp"

namespace spikemux::sim::test {
namespace {

Model sheet(double radius) {
  return model_from(fmt::format(R"toml(
    [[population]]
    name = "unplaced"
    size = 11
    model = "parrot_neuron"
    [[population]]
    name = "E"
    size = 1500
    model = "iaf_psc_exp"
    positions = {{ x = "uniform()", y = "uniform()", edge_wrap = true }}
    params = {{ I_e = 500, V_m = "uniform(-70, -55)" }}
    [[population]]
    name = "I"
    size = 400
    model = "iaf_psc_delta"
    positions = {{ shape = [20, 20], center = [0.5, 0.5], edge_wrap = true }}
    params = {{ I_e = 500, V_m = "uniform(-70, -55)" }}
    [[synapse_type]]
    name = "learning"
    model = "stdp_pl_synapse_hom"
    [[projection]]
    source = "E"
    target = "I"
    rule = "fixed_outdegree"
    outdegree = 30
    mask.circular.radius = {0}
    synapse_type = "learning"
    weight = 0.01
    [[projection]]
    source = "I"
    target = "E"
    rule = "fixed_indegree"
    indegree = 10
    mask.circular.radius = {0}
    weight = -5
    delay = "1 + 9 * distance")toml",
                                radius),
                    30);
}

TEST(Patches, EachStretchOfTheCurveIsCompact) {
  for (const GridShape shape : {GridShape{32, 32, 1}, GridShape{16, 16, 16}}) {
    const Layer layer = grid_layer(shape[2] == 1 ? 2 : 3, shape, {}, {});
    const std::vector<std::uint32_t>& order = layer.along_curve();
    ASSERT_EQ(std::set(order.begin(), order.end()).size(), shape[0] * shape[1] * shape[2]);
    for (std::size_t i = 1; i < order.size(); ++i) {
      double way = 0;
      for (std::size_t axis = 0; axis < layer.points.axes(); ++axis)
        way += std::abs(layer.points.at(order[i], axis) - layer.points.at(order[i - 1], axis));
      ASSERT_LE(way * shape[0], 4) << i;  // Into a neighbouring cell.
    }
  }
}

TEST(Patches, AreChosenOnlyForAShortReachAndKeepTheShares) {
  EXPECT_FALSE(patches_pay(sheet(0.4), 8, 2));
  const Model model = sheet(0.05);
  EXPECT_FALSE(patches_pay(model, 1, 2));
  EXPECT_TRUE(patches_pay(model, 8, 2));
  const Placement in_turn = Placement::weighted(model.neurons(), std::vector{1.0, 3.0, 0.5, 1.0});
  const Placement placement = in_patches(model, in_turn);
  EXPECT_NE(placement.digest(), in_turn.digest());
  for (Rank rank = 0; rank < 4; ++rank) {
    for (const SourceId end : {11, 1511, 1911})
      EXPECT_EQ(placement.count_below(rank, end), in_turn.count_below(rank, end));
  }
}

TEST(Patches, HearOnlySourcesInReachAndChangeNoResult) {
  const Model model = sheet(0.05);
  Trial trial(model);
  trial.run_to(170, {.processes = 8, .threads = 2});
  const double per_spike =
      static_cast<double>(trial.entries) / static_cast<double>(trial.outcome.record.size());
  EXPECT_LT(per_spike, 2);
  const double all_firing_hz = 1000 / (model.interval_steps * model.step_ms);
  // The plan counts all sources in the box around a mask, so it is somewhat high.
  const double planned = plan(model, 8, 1, {}, all_firing_hz).entries / 1900;
  EXPECT_GT(planned, per_spike);
  EXPECT_LT(planned, 2);
  trial.run_to(250, {.processes = 4, .threads = 3, .workers = 3, .sharing = Sharing::by_source});
  trial.run_to(model.last_step, {.processes = 2, .threads = 3, .workers = 2});
  EXPECT_EQ(trial.outcome, reference_outcome(model));
}

}  // namespace
}  // namespace spikemux::sim::test
