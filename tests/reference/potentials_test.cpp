// Potentials against NEST's. iaf_cond_exp has no exact solution, so it is held to a stated distance.
#include <gmock/gmock.h>

#include <fstream>

#include "dynamics/models.hpp"
#include "simulator/reference/neurons.hpp"

namespace spikemux::sim {
namespace {

struct Trace {
  std::vector<Step> spikes;
  std::vector<double> potentials;
};

std::vector<Trace> traces_of(const Model& model) {
  reference::Neurons neurons(model, infinity);
  const std::vector<reference::Input> no_network(model.neurons());
  std::vector<Trace> traces(model.neurons());
  std::vector<Spike> fired;
  for (Step step = 1; step <= model.last_step; ++step) {
    neurons.advance(step, no_network, fired);
    for (SourceId id = 0; id < traces.size(); ++id)
      traces[id].potentials.push_back(neurons.read(id, population_of(model, id).model->recordables.front()));
  }
  for (const Spike spike : fired) traces[spike.source].spikes.push_back(spike.step);
  return traces;
}

TEST(Potentials, StayCloseToNest) {
  const std::filesystem::path folder = SPIKEMUX_SOURCE_DIR "/tests/data/potentials";
  const Model model = load_model(folder / "model.toml");
  const std::vector<Trace> traces = traces_of(model);
  std::ifstream expected(folder / "expected.txt");
  for (const Population& population : model.populations) {
    SCOPED_TRACE(population.name);
    const Trace& trace = traces[population.neurons.first];
    std::size_t spike_count = 0;
    expected >> spike_count;
    std::vector<Step> spikes(spike_count);
    for (Step& step : spikes) expected >> step;
    EXPECT_EQ(trace.spikes, spikes);
    double largest_error = 0;
    for (const double potential : trace.potentials) {
      double in_nest = 0;
      ASSERT_TRUE(expected >> in_nest);
      ASSERT_FALSE(std::isnan(potential));
      largest_error = std::max(largest_error, std::abs(potential - in_nest));
    }
    const bool faster_than_a_step = population.name == "strong" || population.name == "brief";
    EXPECT_LT(largest_error, population.model->name != "iaf_cond_exp" ? 1e-9
                             : faster_than_a_step                     ? 5e-3
                                                                      : 5e-5);
  }
}

TEST(Conductances, OfAnySizeKeepThePotentialBetweenTheReversals) {
  const Model model =
      model_of(population("a", 2, "iaf_cond_exp", "V_th = inf, tau_syn_ex = [0.2, 1e-3]") +
                   generator("a", "1", "weight = 1e9") + generator("a", "5", "weight = -1e12"),
               10);
  for (const Trace& trace : traces_of(model)) {
    EXPECT_THAT(trace.potentials, testing::Each(testing::AllOf(testing::Ge(-85 - 1e-9), testing::Le(1e-9))));
    EXPECT_NEAR(trace.potentials[11], 0, 0.3);
    EXPECT_NEAR(trace.potentials.back(), -85, 1e-6);
  }
}

}  // namespace
}  // namespace spikemux::sim
