#include "launch/conversion/earlier_conductances.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::conversion {
namespace {

bool is_extreme(const std::string& sections, const std::vector<std::string>& assignments = {}) {
  constexpr const char* head = R"(
simulation.duration_ms = 100
population = [{ name = "E", size = 5000, model = "iaf_cond_exp" },
              { name = "P", size = 1, model = "parrot_neuron" }]
)";
  return has_extreme_conductances(
      sim::parse_model(head + sections, "model.toml", {.assignments = assignments}));
}

TEST(EarlierConductances, AParrotCountsAsAllThatItRelays) {
  const std::string relay = R"(
stimulus = [{ model = "poisson_generator", target = "P", rate = 8000 }]
projection = [{ source = "P", target = "E", rule = "all_to_all", weight = -1e5 }]
)";
  EXPECT_TRUE(is_extreme(relay));
  EXPECT_FALSE(is_extreme(relay, {"stimulus.0.rate=100"}));
}

TEST(EarlierConductances, InitialValuesCount) {
  EXPECT_TRUE(is_extreme("", {"population.E.params.g_in=1e7"}));
  EXPECT_FALSE(is_extreme("", {"population.E.params.g_in=1e3"}));
}

TEST(EarlierConductances, StimuliOfSingleNeuronsDoNotAddUp) {
  std::string stimuli;
  for (int neuron = 1; neuron <= 5000; ++neuron) {
    stimuli += "[[stimulus]]\nmodel = 'spike_generator'\ntarget = 'E'\nspike_times = [1]\n";
    stimuli += fmt::format("weight = 100\nneurons = [{}]\n", neuron);
  }
  EXPECT_FALSE(is_extreme(stimuli));
  EXPECT_TRUE(is_extreme(stimuli, {"stimulus.7.weight=1e6"}));
}

TEST(EarlierConductances, StimuliOfOneNeuronAddUp) {
  std::string stimuli;
  for (int nth = 0; nth < 100; ++nth) {
    stimuli += "[[stimulus]]\nmodel = 'spike_generator'\ntarget = 'E'\nspike_times = [1]\n";
    stimuli += fmt::format("weight = 1e4\nneurons = [{}, 4000]\n", nth + 1);
  }
  EXPECT_TRUE(is_extreme(stimuli));
}

TEST(EarlierConductances, AHubCountsWithAllOfItsSynapses) {
  const std::string wire = "[[projection]]\nsource = 'E'\nrule = 'pairwise_bernoulli'\nweight = 1000\n";
  ASSERT_TRUE(is_extreme(wire + "target = [1]\np = 1"));
  const std::string hub = wire + "target = 'E'\np = 'target_index == 777'";
  EXPECT_TRUE(is_extreme(hub));
  EXPECT_FALSE(is_extreme(hub, {"projection.0.weight=40"}));
}

TEST(EarlierConductances, AHubOfAnEdgeFileCountsWithItsOwnWeights) {
  const auto with_hub = [](int weight) {
    const std::filesystem::path file = testing::TempDir() + fmt::format("hub-{}.csv", getpid());
    std::ofstream rows(file);
    rows << "source,target,weight,delay\n1,5000,1000,1\n";
    for (int source = 1; source <= 1000; ++source) rows << source << ",9," << weight << ",1\n";
    rows.close();
    const bool found =
        is_extreme(fmt::format("[[projection]]\nrule = 'from_file'\nfile = '{}'", file.string()));
    remove(file);
    return found;
  };
  EXPECT_TRUE(with_hub(-1000));
  EXPECT_FALSE(with_hub(10));
}

TEST(EarlierConductances, AParrotMayBeTheHub) {
  const std::string relay = R"(
projection = [{ source = "E", target = "P", rule = "pairwise_bernoulli", p = "target_index == 7" },
              { source = "P", target = "E", rule = "fixed_indegree", indegree = 1, weight = 100 }]
)";
  EXPECT_TRUE(is_extreme(relay, {"population.P.size=100"}));
  EXPECT_FALSE(is_extreme(relay, {"population.P.size=100", "projection.0.p=0.01"}));
}

}  // namespace
}  // namespace spikemux::conversion
