// Cases that other simulators got wrong, and the engine's own corners.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "engine/harness.hpp"
#include "simulator/engine/plan/plan.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string parrots(const std::string& name, int size) {
  return fmt::format("[[population]]\nname = \"{}\"\nsize = {}\nmodel = \"parrot_neuron\"\n", name, size);
}

std::string fire(const std::string& target, const std::string& times, double weight = 1) {
  return fmt::format(
      "[[stimulus]]\nmodel = \"spike_generator\"\ntarget = \"{}\"\nspike_times = [{}]\nweight = {:e}\n",
      target, times, weight);
}

std::string join(const std::string& source, const std::string& target,
                 const std::string& more = "delay = 1.5") {
  return fmt::format("[[projection]]\nsource = \"{}\"\ntarget = \"{}\"\nrule = \"all_to_all\"\n{}\n", source,
                     target, more);
}

std::string repeated(const std::string& time, int count) {
  std::string times = time;
  while (--count > 0) times += ", " + time;
  return times;
}

/// Noisy neurons, each with `indegree` inputs of each of two types.
std::string noisy_network(int size, int indegree, double longest_delay_ms) {
  std::string text = fmt::format(R"(
    [[synapse_type]]
    name = "copy"
    copy_of = "static_synapse"
    [[population]]
    name = "n"
    size = {}
    model = "iaf_psc_exp"
    params = {{ V_m = {{ distribution = "normal", mean = -60.0, std = 3.0 }} }}
    [[stimulus]]
    model = "poisson_generator"
    target = "n"
    rate = 3000
    weight = 60.0
  )",
                                 size);
  for (const auto& [type, sign] : {std::pair{"static_synapse", 1}, {"copy", -1}}) {
    text += fmt::format(R"(
      [[projection]]
      source = "n"
      target = "n"
      rule = "fixed_indegree"
      indegree = {}
      synapse_type = "{}"
      weight = {{ distribution = "normal", mean = 40.0, std = 10.0, min = 0.0, scale = {} }}
      delay = {{ distribution = "uniform", min = 1.5, max = {} }}
    )",
                        indegree, type, sign, longest_delay_ms);
  }
  return text;
}

TEST(Scenarios, NoLayoutChangesTheSpikesButASeedDoes) {
  const Model model = model_from(noisy_network(1009, 15, 4), 1000);
  const Outcome expected = reference_outcome(model);
  ASSERT_GT(expected.record.size(), 5000);
  for (const Layout& layout : {Layout{1, 1, 1},
                               {1, 8, 8},
                               {3, 5, 2},
                               {7, 1, 1},
                               {4, 1, 1},
                               {2, 2, 2},
                               {1, 4, 4},
                               {1, 36, 4},
                               {4, 9, 1}}) {
    EXPECT_EQ(simulate(model, layout), expected) << layout;
  }
  EXPECT_NE(simulate(model_from(noisy_network(1009, 15, 4), 1000, 2), {}).record, expected.record);
}

TEST(Scenarios, EntriesAreThePairsOrTheTriples) {
  const Model model = model_from(noisy_network(300, 6, 4), 100);
  std::vector<SourceId> neurons(300);
  std::iota(neurons.begin(), neurons.end(), 0);
  std::map<SourceId, std::set<Rank>> processes;
  std::map<SourceId, std::set<std::pair<SourceId, SynapseType>>> triples;
  Wiring(model, [](SourceId) { return true; }).draw(neurons, Detail::all, [&](const ConnectionBatch& batch) {
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      processes[batch.sources[i]].insert(batch.targets[i] % 3);
      triples[batch.sources[i]].insert({batch.targets[i] % (3 * 5), batch.type});
    }
  });
  for (const Compression compression : {Compression::automatic, Compression::on, Compression::off}) {
    Trial trial(model);
    trial.run_to(model.last_step, {3, 5, 2, compression});
    std::uint64_t expected = 0;
    for (const Spike spike : trial.outcome.record) {
      expected +=
          compression == Compression::off ? triples[spike.source].size() : processes[spike.source].size();
    }
    ASSERT_GT(expected, 0);
    EXPECT_EQ(trial.entries, expected);
  }
}

TEST(Scenarios, EqualTypesOfOneSourceShareARowButKeepTheirNamesInAnAudit) {
  for (const std::string synapse : {"static_synapse", "tsodyks2_synapse"}) {
    const auto with_types = [&](int types) {
      std::string text =
          parrots("a", 50) + parrots("b", 3) + parrots("c", 2) + fire("a", "1, 3") + fire("c", "1, 3");
      for (int type = 0; type < types; ++type) {
        text += fmt::format("[[synapse_type]]\nname = 't{}'\nmodel = '{}'\n", type, synapse) +
                join(type == 7 ? "c" : "a", "b", fmt::format("delay = 1.5\nsynapse_type = 't{}'", type));
      }
      return model_from(text, 6);
    };
    const Model one = with_types(1);
    const Model many = with_types(20);
    Trial trial(many);
    EXPECT_EQ(trial.run_to(30, {2, 2, 2}).run_to(60, {}).outcome, reference_outcome(many)) << synapse;
    EXPECT_LT(trial.stats[0].exchange.table_bytes,
              2 * Trial(one).run_to(60, {}).stats[0].exchange.table_bytes);
  }
}

TEST(Scenarios, MultiplicityIsCounted) {
  const Model model = model_from(parrots("relay", 1) + parrots("twice", 1) + parrots("once", 3) +
                                     fire("relay", repeated("1.0", 3) + ", " + repeated("5.0", 300)) +
                                     join("relay", "twice") + join("relay", "twice") + join("relay", "once"),
                                 10);
  const Outcome outcome = simulate(model, {2, 2, 2});
  EXPECT_EQ(outcome.synaptic_events, 5 * 303);
  EXPECT_EQ(outcome.record.size(), 6 * 303);
  EXPECT_EQ(outcome, reference_outcome(model));
}

TEST(Scenarios, ASourceWithTargetsEverywhereIsRecordedOnce) {
  const Model model =
      model_from(parrots("in", 1) + parrots("out", 24) + fire("in", "1, 2, 3, 4, 5") + join("in", "out"), 10);
  for (const Layout& layout : {Layout{}, {4, 3, 3}}) {
    const Outcome outcome = simulate(model, layout);
    EXPECT_EQ(
        std::count_if(outcome.record.begin(), outcome.record.end(), [](Spike s) { return s.source == 0; }),
        5);
    EXPECT_EQ(outcome.synaptic_events, 5 * 24);
  }
}

TEST(Scenarios, TheLastIntervalsSpikesArriveInALongerRun) {
  const Model model =
      model_from(parrots("a", 1) + parrots("b", 1) + fire("a", "1.4, 2.8") + join("a", "b"), 6);
  Trial trial(model);
  EXPECT_THAT(trial.run_to(29, {2, 1, 1}).outcome.record, ElementsAre(Spike{15, 0}, Spike{29, 0}));
  EXPECT_THAT(trial.run_to(60, {2, 1, 1}).outcome.record,
              ElementsAre(Spike{15, 0}, Spike{29, 0}, Spike{30, 1}, Spike{44, 1}));
}

TEST(Scenarios, TheLongestDelayDoesNotWrap) {
  const Model model = model_from(parrots("a", 1) + parrots("b", 1) + fire("a", "1.4") + join("a", "b") +
                                     join("a", "b", fmt::format("delay = {}", max_delay_steps / 10.0)),
                                 6600);
  EXPECT_THAT(simulate(model, {}).record,
              ElementsAre(Spike{15, 0}, Spike{30, 1}, Spike{15 + max_delay_steps, 1}));
}

TEST(Scenarios, FewerNeuronsThanProcesses) {
  for (const std::string times : {"1.0", ""}) {
    const Model model = model_from(parrots("a", 1) + parrots("b", 1) + fire("a", times) + join("a", "b"), 10);
    EXPECT_EQ(Trial(model).run_to(15, {5, 4, 4}).run_to(100, {5, 4, 2}).outcome, reference_outcome(model));
  }
}

TEST(Scenarios, SimultaneousInputsSumToTheSameBitsInAnyOrder) {
  for (std::vector<double> weights : {std::vector{0.1, 0.2, 0.3}, {-1e9, 1e-3, 1e9}}) {
    std::set<Digest> states;
    do {
      std::string text = "[[population]]\nname = \"n\"\nsize = 1\nmodel = \"iaf_psc_exp\"\n";
      for (std::size_t i = 0; i < weights.size(); ++i) {
        const std::string name = fmt::format("s{}", i);
        text +=
            parrots(name, 1) + fire(name, "1.0") + join(name, "n", fmt::format("weight = {:e}", weights[i]));
      }
      const Model model = model_from(text, 5);
      for (const Layout& layout : {Layout{}, {2, 2, 2}, {4, 1, 1}})
        states.insert(checksum(Trial(model).run_to(50, layout).item(0)));
    } while (std::next_permutation(weights.begin(), weights.end()));
    EXPECT_EQ(states.size(), 1);
  }
}

TEST(Scenarios, ASumThatCannotBeExactFailsAlikeOnEveryLayout) {
  // 500 parrots repeat 600 spikes each, and one more repeats all of those.
  const auto model_onto = [](const std::string& neuron, const std::string& port) {
    return model_from(parrots("a", 500) + parrots("b", 1) + "[[population]]\nname = 'n'\nsize = 5\n" +
                          neuron + fire("a", repeated("1.0", 600)) + join("a", "b") +
                          join("b", "n", port + "delay = 1.5\nweight = 400.0") +
                          join("b", "n", port + "delay = 1.5\nweight = 0.1"),
                      10);
  };
  const auto message_of = [](const std::function<void()>& run) -> std::string {
    try {
      run();
    } catch (const InputError& error) {
      return error.what();
    }
    return "no error";
  };
  for (const Model& model :
       {model_onto("model = 'iaf_psc_exp'\n", ""),
        model_onto("model = 'iaf_psc_exp_multisynapse'\nparams = { tau_syn = [1, 2, 3] }\n",
                   "receptor_type = 2\n")}) {
    const std::string expected = message_of([&] { reference_outcome(model); });
    EXPECT_THAT(expected, HasSubstr("41"));
    for (const Layout& layout : {Layout{}, {1, 4, 4}, {3, 2, 2}}) {
      EXPECT_EQ(message_of([&] { simulate(model, layout); }), expected) << layout;
    }
  }
}

// The sources fall silent at different times, and fire again at the end. The targets fire at 160 Hz.
TEST(Scenarios, SilentSourcesDoNotMakeAHistoryGrow) {
  std::string text = R"(
    [[population]]
    name = "n"
    size = 6
    model = "iaf_psc_exp"
    params = { I_e = { distribution = "uniform", min = 1000, max = 1200 } }
    [[synapse_type]]
    name = "brief"
    model = "stdp_pl_synapse_hom"
    params = { tau_plus = 0.5, Kplus = 2.0, alpha = 0.1 }
    [[synapse_type]]
    name = "lasting"
    copy_of = "brief"
    params = { tau_plus = 4.0 }
  )";
  for (const std::string silent_from : {"", "10.0,", "199.9,", "450.0,", "455.0,", "1000.1,"}) {
    const std::string name = fmt::format("s{}", text.size());
    text += parrots(name, 2) + fire(name, silent_from + "8100.0");
    for (const char* type : {"brief", "lasting"}) {
      text +=
          join(name, "n",
               fmt::format("synapse_type = '{}'\ndelay = {{ distribution = 'uniform', min = 1.5, max = 30 }}",
                           type));
    }
  }
  const Model model = model_from(text, 8200);
  const Outcome expected = reference_outcome(model);
  ASSERT_GT(expected.record.size(), 6 * 1000);
  EXPECT_EQ(simulate(model, {}), expected);

  Trial trial(model);
  const std::size_t early_bytes = trial.run_to(20010, {3, 1, 1}).item(0).size();
  EXPECT_LE(trial.run_to(80010, {1, 2, 2}).item(0).size(), early_bytes + 8);
  EXPECT_EQ(trial.run_to(model.last_step, {2, 2, 1}).outcome, expected);
}

// So many learning synapses are stored in several passes, and shared rows are read in parts.
TEST(Scenarios, LearnedWeightsAreStoredAlikeHoweverRowsAreShared) {
  std::string text = noisy_network(503, 1, 4) + fire("n", "1.0, 5.0", 1e5);
  for (const char* type : {"a", "b"}) {
    text += fmt::format("[[synapse_type]]\nname = '{}'\nmodel = 'stdp_pl_synapse_hom'\n", type) +
            join("n", "n",
                 fmt::format("synapse_type = '{}'\ndelay = 1.5\n", type) +
                     "weight = { distribution = 'uniform', min = 0, max = 0.1 }");
  }
  const Model model = model_from(text, 9);
  const Layout shared{1, 5, 3, Compression::automatic, Sharing::by_source};
  Trial plain(model, false);
  Trial mixed(model, false);
  plain.run_to(90, {});
  mixed.run_to(30, shared).run_to(45, {1, 2, 2, Compression::off}).run_to(90, shared);
  ASSERT_GT(plain.outcome.synaptic_events, 3 * 503 * 503);
  EXPECT_EQ(mixed.outcome, plain.outcome);
  for (SourceId neuron = 0; neuron < 503; ++neuron)
    ASSERT_TRUE(mixed.item(neuron) == plain.item(neuron)) << neuron;
}

// One worker with so many neurons and delays queues its input, and the burst overflows those queues.
TEST(QueuedInput, SurvivesBurstsCheckpointsAndRaggedEnds) {
  const Model model = model_from(noisy_network(5000, 250, 4.5) + fire("n", "3.0", 1e5), 20);
  const Outcome expected = reference_outcome(model, false);
  ASSERT_GT(expected.record.size(), 5000);
  EXPECT_EQ(simulate(model, {}, false), expected);
  EXPECT_EQ(
      Trial(model, false).run_to(37, {}).run_to(90, {1, 3, 3}).run_to(131, {}, 50).run_to(200, {}).outcome,
      expected);
}

TEST(Plan, PredictsEntriesAndSynapseMemory) {
  const Model model = model_from(noisy_network(6000, 20, 4), 100);
  for (const Compression compression : {Compression::automatic, Compression::off}) {
    Trial trial(model, false);
    trial.run_to(model.last_step, {4, 12, 1, compression});
    const double rate_hz = static_cast<double>(trial.outcome.record.size()) / 6000 / 0.1;
    const Plan forecast = plan(model, 4, 1, {.threads = 12, .compression = compression}, rate_hz);
    EXPECT_NEAR(forecast.entries * 1000 / 15 / static_cast<double>(trial.entries), 1, 0.02);
    EXPECT_NEAR(forecast.synapse_bytes / static_cast<double>(trial.stats[0].synapse_bytes), 1, 0.02);
  }
}

// With shared rows, the workers would begin 48 * 48 * 660 chunks: 0.5 GB beside 40 MB of synapses.
TEST(Plan, SharesNoRowsWhereVeryLongDelaysWouldScatterTheQueues) {
  const Model model = model_from(R"(
    [[population]]
    name = "n"
    size = 30000
    model = "iaf_psc_delta"
    [[projection]]
    source = "n"
    target = "n"
    rule = "fixed_indegree"
    indegree = 200
    weight = { distribution = "uniform", min = 0.001, max = 0.002 }
    delay = { distribution = "uniform", min = 1.5, max = 1000.0 }
  )",
                                 100);
  const auto bytes = [&](Sharing sharing) {
    return plan(model, 1, 48, {.threads = 48, .sharing = sharing}, 20).neuron_bytes;
  };
  EXPECT_GT(bytes(Sharing::by_source), 5e8);
  EXPECT_EQ(bytes(Sharing::automatic), bytes(Sharing::by_target));
}

TEST(Plan, SharesLongRowsOnlyAmongFewQueuesAndCloseWorkers) {
  const auto shares_rows = [](const std::string& longest_delay_ms, Worker workers = 8) {
    const Model model = model_from(R"(
      [[population]]
      name = "n"
      size = 250000
      model = "iaf_psc_exp"
      [[projection]]
      source = "n"
      target = "n"
      rule = "fixed_indegree"
      indegree = 5000
      weight = { distribution = "uniform", min = 1.0, max = 2.0 }
      delay = { distribution = "uniform", min = 1.5, max = )" +
                                       longest_delay_ms + " }",
                                   100);
    const auto bytes = [&](Sharing sharing) {
      return plan(model, 1, workers, {.threads = workers, .sharing = sharing}, 20).table_bytes;
    };
    EXPECT_NE(bytes(Sharing::by_source), bytes(Sharing::by_target));
    return bytes(Sharing::automatic) == bytes(Sharing::by_source);
  };
  EXPECT_TRUE(shares_rows("6.0"));
  EXPECT_FALSE(shares_rows("90.0"));
  EXPECT_FALSE(shares_rows("12.0", 32));
}

}  // namespace
}  // namespace spikemux::sim::test
