#include <fmt/format.h>

#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

double constant(const Population& population, NeuronParameter parameter) {
  return std::get<Distribution>(population.parameters.at(parameter.key)).mean;
}

std::string projection(const std::string& more) {
  return "[[projection]]\nsource = 'E'\ntarget = 'E'\nrule = 'all_to_all'\n" + more + "\n";
}

TEST(ModelFile, FillsInDefaults) {
  const Model model = model_with(projection("") + "[[stimulus]]\nmodel = 'poisson_generator'\ntarget = 'P'");
  EXPECT_EQ(model.last_step, 1000U);
  EXPECT_EQ(model.interval_steps, 10U);
  EXPECT_EQ(model.populations[1].neurons.first, 10U);
  EXPECT_EQ(model.populations[0].recorded, 10U);
  EXPECT_EQ(model.populations[0].parameters.size(), 14U);
  EXPECT_EQ(model.populations[1].parameters.size(), 2U);
  EXPECT_EQ(constant(model.populations[0], CommonParameters::V_th), -55);
  EXPECT_EQ(model.projections[0].type, 0U);
  EXPECT_EQ(model.projections[0].weight.mean, 1);
  EXPECT_EQ(model.stimuli[0].delay_ms.mean, 0.1);
  EXPECT_EQ(model.stimuli[0].settings.stop, max_step);
}

TEST(ModelFile, ACopyStartsFromItsParentAndSharesNothing) {
  const Model model = model_with(R"(
[[synapse_type]]
name = "a"
model = "tsodyks2_synapse"
params = { U = 0.2, tau_rec = 300 }
[[synapse_type]]
name = "b"
copy_of = "a"
params = { tau_rec = 100 })");
  const auto a = std::get<Tsodyks2Synapse>(model.synapse_types[1].model);
  const auto b = std::get<Tsodyks2Synapse>(model.synapse_types[2].model);
  EXPECT_THAT((std::vector{a.tau_rec, b.tau_rec, b.U, b.u}), ElementsAre(300, 100, 0.2, 0.5));
}

TEST(ModelFile, TheIntervalIsTheSmallestAllowedDelay) {
  for (const auto& [delay, steps] : std::map<std::string, Step>{{"0.05", 1},
                                                                {"0.25", 3},
                                                                {"0.35", 4},
                                                                {"1.45", 15},
                                                                {"1.4499", 14},
                                                                {"2.3", 23},
                                                                {"6553.5", 65535}}) {
    EXPECT_EQ(model_with(projection("delay = " + delay)).interval_steps, steps) << delay;
  }
  const auto drawn =
      projection("delay = { distribution = 'normal', mean = 9, std = 0.1, min = 1, scale = 2 }");
  EXPECT_EQ(model_with(drawn + projection("delay = 3")).interval_steps, 20U);
  EXPECT_EQ(model_with("", {.duration_ms = 3, .assignments = {"simulation.step_ms=0.3"}}).interval_steps, 4U);
}

TEST(ModelFile, AProjectionTakesAnyConsecutiveIds) {
  const auto between = [](const std::string& source, const std::string& target) {
    return model_with(
        fmt::format("[[projection]]\nrule = 'all_to_all'\nsource = {}\ntarget = {}", source, target));
  };
  EXPECT_EQ(between("{ first = 1, last = 10 }", "{ first = 11, last = 15 }").digest,
            between("'E'", "'P'").digest);
  const Projection across = between("{ first = 9, last = 12 }", "{ first = 2, last = 2 }").projections[0];
  EXPECT_THAT(
      (std::vector{across.sources.first, across.sources.size, across.targets.first, across.targets.size}),
      ElementsAre(8, 4, 1, 1));
}

TEST(ModelFile, ClippingIsAnotherModelThanRedrawing) {
  const auto with = [](const std::string& keys) {
    return model_with(
        projection("delay = { distribution = 'normal', mean = 1, std = 1, min = 0.5" + keys + " }"));
  };
  EXPECT_EQ(with(", outside = 'redraw'").digest, with("").digest);
  EXPECT_NE(with(", outside = 'clip'").digest, with("").digest);
  EXPECT_EQ(with(", outside = 'clip'").interval_steps, 5U);
}

TEST(ModelFile, KeepsRepeatedAndLateSpikeTimes) {
  const Model model = model_with(
      "[[stimulus]]\nmodel = 'spike_generator'\ntarget = 'P'\nspike_times = [0.3, 0.3, 50.1004, 200]\nstop = "
      "inf");
  EXPECT_THAT(model.stimuli[0].settings.values.at("spike_times"), ElementsAre(3, 3, 501, 2000));
}

TEST(ModelFile, SpellingDurationAndNamesDoNotChangeTheDigest) {
  const Digest digest = model_with(projection("")).digest;
  EXPECT_EQ(model_with(projection("weight = 1e0 # pA\r\ndelay = 1\r\nname = 'x'")).digest, digest);
  EXPECT_EQ(model_with(projection(""), {.duration_ms = 5}).digest, digest);
  EXPECT_EQ(parse_model("\ufeff" + two_populations + projection(""), "other.toml").digest, digest);
  for (const char* change :
       {"simulation.seed=1", "simulation.step_ms=0.2", "projection.0.weight=2",
        "projection.0.allow_autapses=false", "population.E.record=3", "population.P.params.tau_minus=3"}) {
    EXPECT_NE(model_with(projection(""), {.assignments = {change}}).digest, digest) << change;
  }
}

TEST(ModelFile, HoldsAsManySynapseTypesAsTheLimitSays) {
  std::string types;
  for (SynapseType type = 1; type < max_synapse_types; ++type) {
    types += fmt::format("[[synapse_type]]\nname = 't{}'\ncopy_of = 'static_synapse'\n", type);
  }
  EXPECT_EQ(model_with(types + projection("synapse_type = 't65534'")).projections[0].type, 65534U);
  EXPECT_THAT(refusal_of([&] { model_with(types + "[[synapse_type]]"); }), HasSubstr("the limit is 65535"));
}

TEST(ModelFile, RefusesEachMistakeWithItsLineAndCause) {
  const std::string neurons = "[[population]]\nname = 'X'\nsize = 2\nmodel = 'iaf_psc_delta'\n";
  const std::string pair = "[[projection]]\nsource = 'E'\ntarget = 'E'\n";
  const std::string type = "[[synapse_type]]\nname = 'a'\n";
  const std::string steps = "[[stimulus]]\nmodel = 'step_current_generator'\ntarget = 'E'\n";
  const std::string spikes = "[[stimulus]]\nmodel = 'spike_generator'\ntarget = 'E'\n";
  const std::string waves = "[[stimulus]]\nmodel = 'sinusoidal_poisson_generator'\ntarget = 'E'\n";
  const std::string noise = "[[stimulus]]\nmodel = 'ou_noise_generator'\ntarget = 'E'\n";
  const std::string meter = "[[recorder]]\nname = 'v'\nmodel = 'multimeter'\ntarget = 'E'\n";
  const std::string potentials = meter + "record_from = ['V_m']\n";
  const std::string sampler = "[[recorder]]\nname = 'w'\nmodel = 'weight_sampler'\ntarget = 'E'\n";
  const std::pair<std::string, const char*> mistakes[] = {
      {"recrod = true", "m.toml:11: unknown key 'recrod'; did you mean 'record'?"},
      {"record = 6", "11: record must be a whole number from 0 to 5, not 6"},
      {"params = { tau_m = 1 }", "11: unknown parameter of parrot_neuron 'tau_m'"},
      {"size = ", "11: not valid TOML"},
      {"[[projections]]", "11: unknown key 'projections'; did you mean 'projection'?"},
      {"[stimulus]", "11: write [[stimulus]]"},
      {"[[population]]\nname = 'E'", "12: there is already a population 'E'"},
      {"[[population]]\nname = 'X'", "11: population lacks the key 'size'"},
      {"[[population]]\nname = 'X'\nsize = -3", "13: size must be a whole number from 1"},
      {"[[population]]\nname = 'X'\nsize = 2147483640", "13: this makes 2147483655 neurons"},
      {"[[population]]\nname = 'X'\nsize = 1\nmodel = 'iaf_cond_alpha_mc'",
       "14: NEST's 'iaf_cond_alpha_mc' is not"},
      {neurons + "params = { v_m = 1 }", "15: unknown parameter of iaf_psc_delta 'v_m'; did you mean 'V_m'?"},
      {neurons + "params = { C_m = 0 }", "15: C_m must be above 0"},
      {neurons + "params = { I_e = nan }", "15: I_e must be a finite number"},
      {neurons + "params = { I_e = ['3', 3] }", "15: I_e must be a number, not the text '3'"},
      {neurons + "params = { I_e = [1] }", "15: I_e has 1 values, but the population has 2"},
      {neurons + "params = { t_ref = [1,\n-1] }", "16: t_ref must be from 0"},
      {neurons + "params = { V_th = [0, -70] }", "below V_th (-70 mV) for the population's neuron 2"},
      {neurons + "params = { tau_m = { distribution = 'uniform', min = -2, max = -1 } }", "not be negative"},
      {meter, "11: recorder lacks the key 'record_from'"},
      {meter + "record_from = ['g_ex']", "15: unknown recordable of iaf_psc_"},
      {meter + "record_from = ['V_m', 'V_m']", "15: record_from has 'V_m' twice"},
      {meter + "record_from = []", "15: record_from must be one or more names"},
      {potentials + "interval = 0.25", "16: interval must be a multiple of the step"},
      {potentials + "interval = 0", "16: interval must be above 0"},
      {potentials + "neurons = [11]", "16: neuron 11 is not in the population 'E'"},
      {potentials + "synapse_type = 'a'", "16: unknown key 'synapse_type'"},
      {potentials + potentials, "17: there is already a recorder 'v'"},
      {sampler + "synapse_type = 'static_synapse'", "11: recorder lacks the key 'interval'"},
      {sampler + "synapse_type = 'stdp'\ninterval = 1", "15: unknown synapse type 'stdp'"},
      {type, "11: a synapse type needs either model or copy_of"},
      {type + "copy_of = 'a'", "13: copy_of must name a synapse type declared above"},
      {type + "model = 'stdp_synapse'\nparams.Wmax = 0", "Wmax must be above or below 0"},
      {type + "model = 'stdp_synapse'\nparams.Kplus = -1", "Kplus must be at least 0"},
      {type + "model = 'clopath_synapse'", "13: NEST's 'clopath_synapse' is not supported"},
      {type + "model = 'tsodyks2_synapse'\nparams = { U = 2 }", "14: U must be from 0 to 1"},
      {type + "model = 'static_synapse'\nparams = { weight = 2 }", "14: weight belongs to the projection"},
      {pair + "rul = 'one_to_one'", "14: unknown key 'rul'; did you mean 'rule'?"},
      {pair + "rule = 'fixed_outdegree'\noutdegree = 10\nallow_autapses = false\nallow_multapses = false",
       "15: outdegree must be at most 9"},
      {pair + "rule = 'symmetric_pairwise_bernoulli'",
       "14: NEST's 'symmetric_pairwise_bernoulli' is not supported"},
      {pair + "rule = 'from_file'", "12: the rule from_file takes no source"},
      {pair + "rule = 'pairwise_bernoulli'\np = 1.5", "15: p must be from 0 to 1"},
      {pair + "rule = 'fixed_indegree'\nindegree = 10\nallow_autapses = false\nallow_multapses = false",
       "15: indegree must be at most 9"},
      {pair + "rule = 'fixed_total_number'\nN = 101\nallow_multapses = false", "15: N must be at most 100"},
      {"[[projection]]\nsource = 'E'\ntarget = 'P'\nrule = 'one_to_one'", "14: one_to_one needs populations"},
      {"[[projection]]\nrule = 'from_file'\nfile = 'none.csv'", "13: cannot read the edge file none.csv"},
      {projection("synapse_type = 'static'"), "15: unknown synapse type 'static'"},
      {projection("make_symmetric = true"), "15: NEST's 'make_symmetric' is not supported"},
      {"[[projection]]\nrule = 'all_to_all'\nsource = { first = 3, last = 16 }",
       "13: last must be a whole number from 3 to 15"},
      {"[[projection]]\nrule = 'fixed_indegree'\nsource = { first = 4, last = 6 }\ntarget = 'E'\nindegree = "
       "3\nallow_autapses = false\nallow_multapses = false",
       "15: indegree must be at most 2"},
      {spikes + "spike_times = [1]\nspike_weights = [1, 2]",
       "15: spike_weights must have a value for each of the 1"},
      {spikes + "earlier = []", "14: unknown key"},
      {waves + "amplitude = -1e11", "14: amplitude must be from -1e+10 to 1e+10 Hz"},
      {waves + "individual_spike_trains = 1", "14: individual_spike_trains must be"},
      {noise + "tau = 0", "14: tau must be above 0"},
      {noise + "earlier = [{ duration = 2 }]", "14: earlier noise needs the draws"},
      {noise + "earlier = [{ duration = 2.5 }]", "14: duration must be a multiple of dt"},
      {spikes + "weight = [1, 2]", "14: weight has 2 values, but the stimulus has 10 targets"},
      {spikes + "neurons = 2\ndelay = [1, 0]", "15: a delay of 0"},
      {projection("weight = { distribution = 'normal', mean = 0, std = 1, outside = 'cut' }"),
       "unknown value of outside 'cut'"},
      {projection("weight = 1e39"), "15: a weight of 1e+39 does not fit"},
      {projection("weight = -1e46"), "15: a weight of -1e+46 does not fit"},
      {projection("weight = { distribution = 'lognormal', mean = 88, std = 9 }"), "does not fit in float32"},
      {projection("weight = { distribution = 'normal', mean = 0, std = -1 }"), "std must be at least 0"},
      {projection("weight = { distribution = 'normal', mean = -9, std = 1, min = 0 }"), "must keep at least"},
      {projection("weight = { distribution = 'uniform', min = 2, max = 1 }"), "max must be at least min"},
      {projection("delay = 0.04"), "15: a delay of 0.04 ms rounds to less than one step"},
      {projection("delay = 6553.6"), "15: a delay of 6553.6 ms exceeds the limit"},
      {projection("delay = { distribution = 'normal', mean = 2, std = 1 }"), "needs a min"},
      {projection("delay = { distribution = 'uniform', min = 0, max = 1 }"), "less than one step"},
      {projection("delay = { distribution = 'lognormal', mean = 3, std = 3, min = 1 }"), "set a lower max"},
      {spikes + "spike_times = [0]", "14: spike_times must be above 0"},
      {spikes + "spike_times = [50.15]", "14: spike_times must be a multiple of the step"},
      {spikes + "spike_times = [2, 1]", "14: spike_times must not decrease"},
      {spikes + "spike_times = [1e12]", "14: spike_times must be at most"},
      {spikes + "start = 2\nstop = 1", "15: stop must be at least start"},
      {spikes + "rate = 1", "14: unknown key 'rate'"},
      {spikes + "neurons = [1, 11]", "14: neuron 11 is not in the population 'E', whose ids are 1 to 10"},
      {spikes + "neurons = [3, 1, 3]", "14: neurons lists neuron 3 more than once"},
      {spikes + "neurons = 11", "14: neurons must be a whole number from 0 to 10"},
      {spikes + "stream = 1\n" + spikes, "15: the stimulus at m.toml:11 has stream 1 too"},
      {steps + "amplitude_times = [1, 1]", "14: amplitude_times must increase, but 1 follows 1"},
      {steps + "amplitude_times = [0]", "14: amplitude_times must be above 0"},
      {steps + "amplitude_times = [1]", "11: amplitude_values must have a value for each of the 1"},
      {steps + "amplitude = 1", "14: unknown key 'amplitude'"},
      {"[[stimulus]]\nmodel = 'noise_generator'\ntarget = 'E'\ndt = 0.15", "14: dt must be a multiple"},
      {"[[stimulus]]\nmodel = 'dc_generator'\ntarget = 'P'", "13: a parrot_neuron takes no current"},
      {"[[stimulus]]\nmodel = 'poisson_generator'\ntarget = 'E'\nrate = -1", "14: rate must be from 0"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(refusal_of([&] { model_with(mistake.first); }), HasSubstr(mistake.second)) << mistake.first;
  }
}

}  // namespace
}  // namespace spikemux::sim
