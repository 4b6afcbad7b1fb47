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
  reference::Neurons neurons(model, reference::Subset(model));
  const std::vector<reference::Input> no_network(model.neurons());
  std::vector<Trace> traces(model.neurons());
  std::vector<Spike> fired;
  for (Step step = 1; step <= model.last_step; ++step) {
    neurons.advance(step, no_network, infinity, fired);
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
  const std::vector<Trace> traces = traces_of(model);
  EXPECT_NEAR(traces[0].potentials[11], 0, 1e-3);
  EXPECT_NEAR(traces[1].potentials[11], -0.424,
              1e-3);  // It leaks for the 0.091 ms after its conductance has gone.
  for (const Trace& trace : traces) {
    EXPECT_THAT(trace.potentials, testing::Each(testing::AllOf(testing::Ge(-85 - 1e-9), testing::Le(1e-9))));
    EXPECT_NEAR(trace.potentials.back(), -85, 1e-6);
  }
}

/// The default iaf_cond_exp with this threshold, by classical Runge-Kutta in steps of 0.1 microseconds.
double true_potential(double ms, double ex, double in, double threshold, double start = -70, double C_m = 250,
                      double current = 0) {
  const auto slope = [&](double t, double potential) {
    const double v = std::min(potential, threshold);
    return (current - 16.6667 * (v + 70) - ex * std::exp(-t / 0.2) * v - in * std::exp(-t / 2) * (v + 85)) /
           C_m;
  };
  constexpr double h = 1e-4;
  double v = start;
  for (long i = 0; i < std::lround(ms / h); ++i) {
    const double t = static_cast<double>(i) * h, a = slope(t, v), b = slope(t + h / 2, v + h / 2 * a);
    const double c = slope(t + h / 2, v + h / 2 * b);
    v += h / 6 * (a + 2 * b + 2 * c + slope(t + h, v + h * c));
  }
  return v;
}

TEST(Conductances, AreAsExactAtLongStepsAsAtShortOnes) {
  struct Case {
    double ex, in, threshold, error_mv;
  };
  // The errors are about those at a step of 0.1 ms. With a threshold, the neuron rises above it and falls
  // back within the step.
  for (const auto [ex, in, threshold, error_mv] :
       {Case{20, 0, infinity, 1e-7}, Case{300, 100, infinity, 5e-5}, Case{1000, 1000, infinity, 3e-3},
        Case{-100, -200, infinity, 1e-4}, Case{600, 150, -55, 5e-5}, Case{1500, 1000, -55, 3e-3},
        Case{1e4, 2e4, -55, 0.2}}) {
    for (const double step_ms : {0.101, 0.25, 0.5, 1.0, 2.0, 5.0}) {
      const double expected = true_potential(step_ms, ex, in, threshold);
      if (expected >= threshold) continue;
      const std::string params = fmt::format("g_ex = {}, g_in = {}, V_th = {}", ex, in, threshold);
      const Model model = model_of(population("a", 1, "iaf_cond_exp", params), step_ms, step_ms);
      EXPECT_NEAR(traces_of(model)[0].potentials[0], expected, error_mv) << params << ", step " << step_ms;
    }
  }
}

TEST(Conductances, FollowTheEquationAcrossTheThresholdAndUnderStrongInput) {
  struct Case {
    double ex, in, threshold, start, C_m;
  };
  for (const auto [ex, in, threshold, start, C_m] :
       {Case{700, 1000, -55, -55.5, 250}, Case{330, 500, -55, -55.1, 250}, Case{0, 300, -55, -54, 250},
        Case{100, 800, infinity, -70, 250}, Case{1000, 1000, infinity, -70, 250},
        Case{1e4, 3e4, -55, -70, 250}, Case{20, 40, -55, -60, 5}, Case{2384, 7724, -55, -55.13, 250}}) {
    for (const double step_ms : {0.1, 0.5}) {
      const std::string params =
          fmt::format("g_ex = {}, g_in = {}, V_th = {}, V_m = {}, C_m = {}", ex, in, threshold, start, C_m);
      const Model model = model_of(population("a", 1, "iaf_cond_exp", params), step_ms, step_ms);
      EXPECT_NEAR(traces_of(model)[0].potentials[0], true_potential(step_ms, ex, in, threshold, start, C_m),
                  2e-5)
          << params << ", step " << step_ms;
    }
  }
}

TEST(Conductances, FollowTheEquationWhenTheErrorsOfManyStepsAddUp) {
  constexpr int steps = 200;
  std::string times = "0.1";
  for (int step = 2; step < steps; ++step) times += fmt::format(", {}", step / 10.0);
  const auto distance = [&](double weight) {
    const double current = -140 * weight;  // which holds the potential near rest
    const Model model = model_of(population("a", 1, "iaf_cond_exp", fmt::format("I_e = {}", current)) +
                                     generator("a", times, fmt::format("weight = {}", weight)),
                                 steps / 10.0);
    double v = -70, g = 0, largest = 0;
    int step = 0;
    for (const std::vector<Trace> traces = traces_of(model); const double given : traces[0].potentials) {
      v = true_potential(0.1, g, 0, infinity, v, 250, current);
      g = g * std::exp(-0.5) + (++step >= 2 ? weight : 0);
      largest = std::max(largest, std::abs(given - v));
    }
    return largest;
  };
  for (double weight = 20; weight < 120; weight += 2.5) EXPECT_LT(distance(weight), 5e-5) << weight;
}

TEST(Conductances, ThatTurnANeuronBackJustAboveItsThresholdGiveNestsSpike) {
  const std::string params = "E_L = -55.5, V_m = -55.5, g_ex = 700, g_in = [991, 1000]";
  const std::vector<Trace> traces = traces_of(model_of(population("a", 2, "iaf_cond_exp", params), 1));
  EXPECT_THAT(traces[0].spikes, testing::ElementsAre(1));
  EXPECT_THAT(traces[1].spikes, testing::IsEmpty());
}

TEST(InitialValues, AreWhatAMultimeterWouldReadAtStep0) {
  constexpr std::string_view only_recorded[] = {"I_syn", "I", "ASCurrents_sum", "threshold",
                                                "t_ref_remaining"};
  for (const NeuronModel& kind : neuron_models()) {
    for (const Recordable& what : kind.recordables) {
      // As in NEST, a port starts at 0, and what follows from other variables cannot be set.
      if (std::ranges::count(only_recorded, what.name) > 0) continue;
      const Model model =
          model_of(population("a", 2, kind.name, fmt::format("{} = [-63.5, -62]", what.name)));
      const reference::Neurons neurons(model, reference::Subset(model));
      EXPECT_EQ(neurons.read(0, what), -63.5) << kind.name << ' ' << what.name;
      EXPECT_EQ(neurons.read(1, what), -62) << kind.name << ' ' << what.name;
    }
  }
}

TEST(InitialValues, OfConductancesGiveTheSpikesOfNest) {
  const std::vector<Trace> traces = traces_of(model_of(population(
      "a", 3, "iaf_cond_exp",
      "tau_syn_ex = 5, tau_syn_in = 10, I_e = [0, 0, 400], g_ex = [40, 80, 0], g_in = [0, 20, 200]")));
  EXPECT_THAT(traces[0].spikes, testing::ElementsAre(20, 60));
  EXPECT_THAT(traces[1].spikes, testing::ElementsAre(10, 38, 76));
  EXPECT_THAT(traces[2].spikes, testing::ElementsAre(504, 599, 689, 777, 864, 951));
}

TEST(Coefficients, ThatAModelLeavesUnsetAreAnError) {
  GivenCoefficients given;
  given[0] = 1;
  given[2] = 0;
  std::array<double, 3> set{};
  copy_all_set(given, std::span(set).first(1), "forgetful");
  EXPECT_EQ(set[0], 1);
  EXPECT_THAT([&] { copy_all_set(given, set, "forgetful"); },
              testing::ThrowsMessage<std::logic_error>("forgetful leaves its coefficient 1 unset"));
}

}  // namespace
}  // namespace spikemux::sim
