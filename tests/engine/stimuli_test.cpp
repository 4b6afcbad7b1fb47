// Currents, changing rates, chosen neurons and streams, in the engine and the reference.
#include <gmock/gmock.h>

#include <set>

#include "dynamics/models.hpp"
#include "engine/harness.hpp"

namespace spikemux::sim::test {
namespace {

using testing::ElementsAre;

/// These fire in every step in which their current is above 1 pA.
std::string detectors(int size) {
  return population("n", size, "iaf_psc_delta", "tau_m = 0.001, C_m = 0.001, t_ref = 0, V_th = -69");
}

/// The engine must agree, also across a checkpoint onto another layout.
std::vector<Spike> record_of(const std::string& text, double duration_ms) {
  const Model model = model_from(text, duration_ms);
  const Outcome reference = reference_outcome(model);
  EXPECT_EQ(simulate(model, {}), reference);
  EXPECT_EQ(Trial(model).run_to(13, {2, 3, 2}, 30).run_to(model.last_step, {3, 1, 1}).outcome, reference);
  return reference.record;
}

std::vector<Step> steps_of(const std::vector<Spike>& record) {
  std::vector<Step> steps;
  steps.reserve(record.size());
  for (const Spike spike : record) steps.push_back(spike.step);
  return steps;
}

TEST(Stimuli, ACurrentActsInTheStepsInWhichNestsDoes) {
  const auto steps = [](const char* model, const std::string& keys) {
    return steps_of(record_of(detectors(1) + stimulus(model, "n", keys), 3));
  };
  EXPECT_THAT(steps("dc_generator", "amplitude = 2\nstop = 0.4"), ElementsAre(3, 4, 5));
  EXPECT_THAT(steps("dc_generator", "amplitude = -1\nweight = -2\nstart = 1\nstop = 1.2\ndelay = 0.5"),
              ElementsAre(16, 17));
  EXPECT_THAT(steps("step_current_generator",
                    "amplitude_times = [0.5, 0.7, 2]\namplitude_values = [2, 0.5, 2]\nstop = 2.1"),
              ElementsAre(7, 8, 22));
  EXPECT_THAT(steps("ac_generator",
                    "offset = 0.5\namplitude = 1\nfrequency = 1000\nphase = -36\nstart = 0.4\nstop = 2.4"),
              ElementsAre(6, 7, 14, 15, 16, 17, 24, 25));
  EXPECT_THAT(steps("ou_noise_generator", "mean = 2\nstart = 1\nstop = 1.3"), ElementsAre(12, 13, 14));
}

TEST(Stimuli, ARepeatSendsWhatShiftedCopiesWould) {
  const auto steps = [](const char* model, const std::string& keys) {
    return steps_of(record_of(detectors(1) + stimulus(model, "n", keys), 6));
  };
  // No current is sent in step 0, so only the first turn is a step shorter.
  EXPECT_THAT(steps("dc_generator", "amplitude = 2\nstop = 0.3\nrepeat = { every = 1.1, times = 3 }"),
              ElementsAre(3, 4, 13, 14, 15, 24, 25, 26));
  EXPECT_THAT(steps("step_current_generator",
                    "amplitude_times = [0.5, 0.7, 0.9]\namplitude_values = [2, 0, 2]\nstart = 0.6\nstop = 1\n"
                    "repeat = { every = 2, times = 1000 }"),
              ElementsAre(8, 11, 28, 31, 48, 51));
  EXPECT_THAT(steps("spike_generator",
                    "spike_times = [0.5, 1, 1.5]\nspike_weights = [0.1, 2, 2]\nstop = 1\n"
                    "repeat = { every = 1, times = 2 }"),
              ElementsAre(11, 21));
  EXPECT_THAT(
      steps("dc_generator", "amplitude = 2\nstart = 1\nstop = 1.1\nrepeat = { every = 2e8, times = 9 }"),
      ElementsAre(12));
}

TEST(Stimuli, TurnsWithoutAGapDrawWhatOneLongTurnDoes) {
  for (const auto& [model, keys] :
       {std::pair("poisson_generator", "rate = 3000\nweight = 2"),
        {"sinusoidal_poisson_generator", "rate = 3000\namplitude = 2000\nfrequency = 170\nweight = 2"},
        {"noise_generator", "std = 2\ndt = 0.5"}}) {
    const auto record = [text = detectors(20) + stimulus(model, "n", keys)](const char* times) {
      return record_of(text + "\nstart = 1\n" + times, 9);
    };
    const std::vector<Spike> repeated = record("stop = 3\nrepeat = { every = 2, times = 3 }");
    EXPECT_EQ(repeated, record("stop = 7")) << model;
    EXPECT_NE(repeated, record("stop = 3")) << model;
    EXPECT_NE(repeated, record("stop = 3\nrepeat = { every = 2.5, times = 3 }")) << model;
  }
}

TEST(Stimuli, ARepeatThatCannotBeMeantIsRefused) {
  const auto expect_refused = [](const char* model, const char* keys, const char* words) {
    EXPECT_THAT([&] { model_from(detectors(1) + stimulus(model, "n", keys), 1); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(words)));
  };
  expect_refused("dc_generator", "repeat = { every = 1, times = 2 }", "needs a stop");
  expect_refused("dc_generator", "stop = 2\nrepeat = { every = 1, times = 2 }", "at least the 2 ms");
  expect_refused("dc_generator", "stop = 0\nrepeat = { every = 0, times = 2 }", "above 0");
  expect_refused("dc_generator", "stop = 1\nrepeat = { every = 1 }", "times");
  expect_refused("spike_generator", "spike_times = [1, 2]\nstop = 2\nrepeat = { every = 2, times = 1e6 }",
                 "500");
  expect_refused("ou_noise_generator", "stop = 1\nrepeat = { every = 1, times = 2 }", "cannot repeat");
}

TEST(Stimuli, ASpikesWeightMultipliesItsTargets) {
  const std::string spikes =
      "spike_times = [0.5, 1, 1, 2, 2.5]\nspike_weights = [3, 1, 1, -2, 0]\nstart = 0.5\n";
  const auto record = [&](const std::string& neurons, const char* more) {
    return record_of(neurons + stimulus("spike_generator", "n", spikes + more), 4);
  };
  EXPECT_THAT(record(detectors(2), "weight = [0.6, -0.6]"), ElementsAre(Spike{11, 0}, Spike{21, 1}));
  EXPECT_THAT(record(detectors(2), "weight = -0.6\ndelay = [0.2, 0.9]"),
              ElementsAre(Spike{22, 0}, Spike{29, 1}));
  EXPECT_THAT(steps_of(record(population("n", 1, "parrot_neuron"), "")), ElementsAre(11, 11, 21, 26));
}

TEST(Stimuli, ASharedTrainReachesEachTargetAfterItsDelay) {
  const std::string keys =
      "rate = 1e4\namplitude = 2e4\nfrequency = 400\nstop = 4\ndraws = { stream = 3 "
      "}\nindividual_spike_trains = false\n";
  const auto record =
      record_of(population("a", 2, "parrot_neuron") + population("b", 2, "parrot_neuron") +
                    stimulus("sinusoidal_poisson_generator", "a", keys) +
                    stimulus("sinusoidal_poisson_generator", "b", keys + "delay = [0.3, 0.8]"),
                5);
  std::array<std::vector<Step>, 4> sent;
  for (const Spike spike : record)
    sent[spike.source].push_back(spike.step - std::array{1, 1, 3, 8}[spike.source]);
  EXPECT_GT(sent[0].size(), 30U);
  EXPECT_THAT(sent, testing::Each(sent[0]));
}

TEST(Stimuli, NoiseIsNormalAndHoldsForItsPeriod) {
  const auto record =
      record_of(detectors(2000) +
                    stimulus("noise_generator", "n", "mean = -1\nstd = 2\ndt = 0.3\nstart = 1\nstop = 1.6"),
                3);
  std::map<Step, std::set<SourceId>> fired;
  for (const Spike spike : record) fired[spike.step].insert(spike.source);
  ASSERT_EQ(fired.size(), 6U);
  EXPECT_EQ(fired.at(12), fired.at(14));
  EXPECT_EQ(fired.at(15), fired.at(17));
  // 15.9% of the draws are a standard deviation above the mean, and 2.5% of the neurons get two of them.
  for (const Step step : {12, 15}) EXPECT_NEAR(fired.at(step).size(), 317, 65);
  EXPECT_NEAR(std::ranges::count_if(fired.at(12), [&](SourceId id) { return fired.at(15).contains(id); }), 50,
              30);
}

TEST(Stimuli, AChangingRateHoldsFromItsStepOn) {
  const auto record =
      record_of(population("n", 1000, "parrot_neuron") +
                    stimulus("inhomogeneous_poisson_generator", "n",
                             "rate_times = [0.5, 0.6, 0.7, 2]\nrate_values = [3e4, 1e4, 0, 2e4]\nstop = 2"),
                3);
  std::map<Step, double> counts;
  for (const Spike spike : record) ++counts[spike.step];
  using testing::DoubleNear, testing::Pair;
  EXPECT_THAT(counts, ElementsAre(Pair(6, DoubleNear(3000, 250)), Pair(7, DoubleNear(1000, 150)),
                                  Pair(21, DoubleNear(2000, 200)), Pair(22, DoubleNear(2000, 200))));
}

TEST(Stimuli, ArraysGiveEachTargetItsWeightAndDelay) {
  for (const auto& [name, keys] : {std::pair{"spike_generator", "spike_times = [1, 2]"},
                                   std::pair{"dc_generator", "amplitude = 1\nstart = 1\nstop = 2"}}) {
    const auto onto = [model = name, common = std::string(keys) + "\n"](const std::string& targets) {
      return stimulus(model, "n", common + targets).append("\n");
    };
    const std::string singly = onto("neurons = [290]\nweight = 2\ndelay = 0.5") +
                               onto("neurons = [3]\nweight = 0.5\ndelay = 0.1") +
                               onto("neurons = [7]\nweight = 3\ndelay = 1.2");
    const std::string together = onto("neurons = [290, 3, 7]\nweight = [2, 0.5, 3]\ndelay = [0.5, 0.1, 1.2]");
    const std::vector<Spike> expected = record_of(detectors(300) + singly, 5);
    EXPECT_FALSE(expected.empty());
    EXPECT_EQ(record_of(detectors(300) + together, 5), expected);
  }
}

TEST(Stimuli, ChosenNeuronsGetWhatTheyWouldGetAmongAll) {
  const std::string synapses = "\nweight = " + uniform(1, 3) + "\ndelay = " + uniform(0.1, 2) + "\n";
  const std::pair<const char*, const char*> stimuli[] = {
      {"poisson_generator", "rate = 3000"},
      {"spike_generator", "spike_times = [1, 1, 2]"},
      {"inhomogeneous_poisson_generator", "rate_times = [0.1, 1, 1.2]\nrate_values = [2e3, 9e3, 1e3]"},
      {"dc_generator", "amplitude = 0.7\nstart = 1\nstop = 2"},
      {"step_current_generator", "amplitude_times = [1, 2]\namplitude_values = [2, 0.6]"},
      {"noise_generator", "std = 3\ndt = 0.2"},
      {"spike_generator", "spike_times = [1, 1, 2]\nspike_weights = [3, -1, 0.7]"},
      {"ac_generator", "amplitude = 2\nfrequency = 700"},
      {"sinusoidal_poisson_generator", "rate = 3000\namplitude = 4000\nfrequency = 700"},
      {"ou_noise_generator", "std = 3\ndt = 0.2\ntau = 0.5"}};
  for (const auto& [name, keys] : stimuli) {
    const std::string model = name;  // Clang 14 cannot capture a structured binding
    const std::string text =
        population("first", 5, "parrot_neuron") + detectors(300) + stimulus(model, "n", keys + synapses);
    const std::vector<Spike> all = record_of(text, 5);
    const auto only = [&](const std::set<SourceId>& chosen) {
      std::vector<Spike> kept;
      std::ranges::copy_if(all, std::back_inserter(kept),
                           [&](Spike spike) { return chosen.contains(spike.source); });
      EXPECT_FALSE(kept.empty()) << model;
      return kept;
    };
    EXPECT_EQ(record_of(text + "neurons = [305, 7, 10]", 5), only({6, 9, 304})) << model;
    EXPECT_EQ(record_of(text + "neurons = 4", 5), only({5, 6, 7, 8})) << model;
    EXPECT_THAT(record_of(text + "neurons = []", 5), ElementsAre()) << model;
  }
}

TEST(Streams, KeepTheDrawsOfSectionsThatMove) {
  const std::string neurons = population("n", 50, "iaf_psc_exp", "V_m = " + uniform(-70, -56));
  const std::string wiring =
      "[[projection]]\nsource = 'n'\ntarget = 'n'\nrule = 'fixed_indegree'\nindegree = 9\n"
      "weight = " +
      uniform(10, 90) + "\n";
  const std::string drive = poisson("n", 9000, "weight = 25");
  const std::string idle = all_to_all("n", "n", "0") + poisson("n", 0);
  const std::vector<Spike> record = record_of(neurons + idle + wiring + drive, 50);
  ASSERT_GT(record.size(), 50U);
  EXPECT_EQ(record_of(neurons + wiring + "stream = 1\n" + drive + "stream = 1\n", 50), record);
  EXPECT_NE(record_of(neurons + wiring + drive + "stream = 1\n", 50), record);
  EXPECT_NE(record_of(neurons + wiring + "stream = 1\n" + drive, 50), record);
  EXPECT_NE(record_of(neurons + "stream = 5\n" + idle + wiring + drive, 50), record);

  const std::string pacers =
      population("p", 20, "iaf_psc_exp", "I_e = " + uniform(400, 600)) + "stream = 100\n";
  std::vector<Spike> moved = record_of(population("q", 3, "parrot_neuron") + pacers, 50);
  for (Spike& spike : moved) spike.source -= 3;
  EXPECT_EQ(moved, record_of(pacers, 50));
}

TEST(Streams, AndOtherNewKeysChangeADigestOnlyWhereTheyChangeTheModel) {
  const auto digest = [](const std::string& more) {
    return model_from(population("n", 3, "iaf_psc_exp") + generator("n", "1, 2") + poisson("n", 10, more), 10)
        .digest;
  };
  EXPECT_EQ(digest(""), 0xe910dd51ec9b8c86U) << "as in release 0.2.1";
  EXPECT_EQ(digest("stream = 1\nneurons = [3, 1, 2]"), digest(""));
  EXPECT_NE(digest("stream = 2"), digest(""));
  EXPECT_NE(digest("neurons = [1, 3]"), digest(""));
}

}  // namespace
}  // namespace spikemux::sim::test
