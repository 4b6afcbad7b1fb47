#include "launch/conversion/earlier_weights.hpp"

#include <gtest/gtest.h>

#include "simulator/model/branches/lineage.hpp"

namespace spikemux::conversion {
namespace {

constexpr const char* head = R"(
simulation.duration_ms = 100
synapse_type = [{ name = "L", model = "stdp_synapse" }]
population = [{ name = "E", model = "iaf_psc_exp" }]
[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
)";

sim::Model with_projection(const std::string& keys, int neurons = 1) {
  return sim::parse_model(head + keys, "model.toml",
                          {.assignments = {"population.E.size=" + std::to_string(neurons)}});
}

sim::Model as_branch(sim::Model branch, const sim::Model& origin,
                     const std::vector<sim::Gain>& scalings = {}) {
  constexpr Step step = 500;
  branch.origin = std::make_shared<sim::OriginModel>(
      sim::OriginModel{step, origin, {}, {{step, {origin.projections[0].gain}}}, {scalings}});
  return branch;
}

sim::Model learning(const std::string& keys = "") {
  return with_projection("indegree = 1\nsynapse_type = 'L'\n" + keys);
}

TEST(EarlierWeights, AnIdleGainCountsOnceABranchHasChangedIt) {
  EXPECT_TRUE(divided_by_an_idle_gain(as_branch(learning(), learning("gain = 40")), {0}));
  EXPECT_FALSE(divided_by_an_idle_gain(as_branch(learning("gain = 40"), learning("gain = 40")), {0}));
  EXPECT_FALSE(divided_by_an_idle_gain(as_branch(learning("gain = 0.5"), learning()), {0}));
}

TEST(EarlierWeights, AScriptsWeightsAreUndoneByAGainThatDoesNotBuildOnThem) {
  const auto undid = [](const std::string& scripts, const std::string& own) {
    const std::string key = "indegree = 1\ngain = ";
    return undid_a_scripts_weights(as_branch(with_projection(key + own), with_projection(key + scripts)),
                                   {0});
  };
  const std::string raise = "{ source = 1, target = 1, weight = 25 }";
  const std::string cut = "{ source = 1, target = 1, weight = 0 }";
  const auto set = [](const std::string& entries) { return "{ set = [" + entries + "] }"; };
  EXPECT_TRUE(undid(set(raise), set(cut)));
  EXPECT_TRUE(undid(set(raise), "0.5"));
  EXPECT_TRUE(undid("1.25", "0.5"));
  EXPECT_FALSE(undid(set(raise), set(raise + "," + cut)));
  EXPECT_FALSE(undid(set(raise), "0"));
  EXPECT_FALSE(undid("1", "0.5"));
}

TEST(EarlierWeights, ARescaleHasActedOnlyAtTheStartOfABranch) {
  const auto at = [](const std::string& time) {
    return learning("rescale = { from = 1, to = 2, at = " + time + "}");
  };
  EXPECT_TRUE(ignores_a_rescale(at("50")));
  EXPECT_TRUE(ignores_a_rescale(as_branch(at("50"), at("50"))));
  EXPECT_TRUE(ignores_a_rescale(as_branch(at("60"), at("60"))));
  EXPECT_FALSE(ignores_a_rescale(as_branch(at("50"), learning(), {2})));
  EXPECT_FALSE(ignores_a_rescale(as_branch(at("20"), at("20"))));
  EXPECT_FALSE(ignores_a_rescale(learning()));
}

TEST(EarlierWeights, MultapsesWereMissedIfAPairHasTooFewRows) {
  const auto lesion = [](const std::string& indegree) {
    return with_projection("gain.set = [{ source = [1, 1], target = [1, 1], weight = [0, 0] }]\nindegree = " +
                           indegree);
  };
  EXPECT_FALSE(missed_multapses(lesion("2")));
  EXPECT_TRUE(missed_multapses(lesion("3")));
  EXPECT_TRUE(missed_multapses(as_branch(with_projection("indegree = 3"), lesion("3"))));
}

TEST(EarlierWeights, SmallWeightsWereRoundedOnlyIfOneWasDrawn) {
  const std::string uniform = "weight = { distribution = 'uniform', max = 1000, min = ";
  EXPECT_TRUE(rounded_small_weights(with_projection(uniform + "0 }\nindegree = 500", 1000)));
  EXPECT_FALSE(rounded_small_weights(with_projection(uniform + "0 }\nindegree = 50")));
  EXPECT_FALSE(rounded_small_weights(with_projection(uniform + "10 }\nindegree = 500", 1000)));
}

}  // namespace
}  // namespace spikemux::conversion
