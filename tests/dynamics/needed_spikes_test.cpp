#include "simulator/dynamics/learning/needed_spikes.hpp"

#include <gtest/gtest.h>

#include "dynamics/models.hpp"

namespace spikemux::sim {
namespace {

constexpr Step horizon = 300;
constexpr std::array<SourceId, 2> neurons = {0, 1};

Model triplet_model(const std::string& tau_minus_triplet = "110.0") {
  return model_of(population("a", 2, "iaf_psc_exp", "tau_minus_triplet = " + tau_minus_triplet) +
                  synapse_type("plastic", "stdp_triplet_synapse") +
                  all_to_all("a", "a", "1", "synapse_type = 'plastic'\ndelay = 1.0"));
}

/// Both neurons fire twice in every 50th step up to 20,000.
class NeededSpikesTest : public testing::Test {
 protected:
  NeededSpikesTest() {
    for (Step step = 50; step <= 20'000; step += 50) {
      for (const std::uint32_t neuron : {0, 0, 1, 1}) history.add(neuron, step);
    }
  }

  /// For synapses onto neuron 0, whose sources have last fired in these steps.
  NeededSpikes needed_by(std::initializer_list<Step> last_steps) const {
    NeededSpikes needed(history, 19'000);
    for (const Step step : last_steps) needed.add({.first = 1, .last_step = step}, horizon, std::array{0U});
    return needed;
  }
  Bytes saved(const NeededSpikes* only) const {
    Bytes bytes;
    ByteWriter out(bytes);
    history.save(0, out, only);
    return bytes;
  }
  static bool load(const Bytes& bytes, SpikeHistory& into) {
    ByteReader in(bytes);
    const bool is_partial = into.load(0, in);
    EXPECT_TRUE(in.empty());
    return is_partial;
  }
  void expect_equal(const SpikeHistory& other) const {
    EXPECT_EQ(other.impl().past[0].steps, history.impl().past[0].steps);
    EXPECT_EQ(other.impl().past[0].traces, history.impl().past[0].traces);
    EXPECT_EQ(other.impl().slow->of(0), history.impl().slow->of(0));
  }

  Model model = triplet_model();
  SpikeHistory history{model, neurons};
};

TEST_F(NeededSpikesTest, AreTheYoungOnesAndTheWindowsOfANeuronsOwnSilentSources) {
  const NeededSpikes needed = needed_by({1000, 1100, 9001});
  std::vector<std::int32_t> expected;
  for (const std::int64_t reach = history.impl().reach;
       const std::int32_t step : history.impl().past[0].steps) {
    if ((step >= 1000 - reach && step <= 1400) || (step >= 9001 - reach && step <= 9301) ||
        step >= 19'000 - reach)
      expected.push_back(step);
  }
  history.keep_only(0, needed);
  history.keep_only(1, needed);
  EXPECT_EQ(history.impl().past[0].steps, expected);
  EXPECT_EQ(history.impl().past[1].steps.front(), 19'000);
}

TEST_F(NeededSpikesTest, PartialHistoriesAddUp) {
  SpikeHistory loaded(model, neurons);
  for (const NeededSpikes& part : {needed_by({1000, 9001}), needed_by({1100, 5000}), needed_by({})})
    EXPECT_TRUE(load(saved(&part), loaded));
  history.keep_only(0, needed_by({1000, 1100, 5000, 9001}));
  expect_equal(loaded);
}

TEST_F(NeededSpikesTest, AWholeHistoryReplacesAllAndLoadsUnderAnotherSlowTimeConstant) {
  const Model other = triplet_model("33.0");
  SpikeHistory loaded(other, neurons);
  loaded.add(0, 7);
  const Bytes whole = saved(nullptr);
  EXPECT_LT(whole.size(), 2 * history.impl().past[0].steps.size());
  EXPECT_FALSE(load(whole, loaded));
  expect_equal(loaded);
}

}  // namespace
}  // namespace spikemux::sim
