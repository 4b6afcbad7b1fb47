// Models in NESTML, in the engine and the reference.
#include <gmock/gmock.h>

#include "dynamics/models.hpp"
#include "engine/harness.hpp"
#include "nestml/texts.hpp"
#include "numerics/every_target.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"

namespace spikemux::sim::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string projection(const std::string& source, const std::string& target, const std::string& keys) {
  return fmt::format(
      "[[projection]]\nsource = '{}'\ntarget = '{}'\nrule = 'fixed_indegree'\nindegree = 8\n{}\n", source,
      target, keys);
}

std::string alpha_network(const std::string& model) {
  return population("n", 300, model, "I_e = 'uniform(300, 500)', tau_m = 'uniform(8, 12)', tau_syn_in = 10") +
         projection("n", "n", "weight = 'normal(0, 60)'\ndelay = 'uniform(0.5, 3)'") +
         stimulus("poisson_generator", "n", "rate = 900\nweight = 10") +
         stimulus("dc_generator", "n", "amplitude = 50\nstart = 20\nstop = 40");
}

TEST(Nestml, ACopyOfABuiltInNeuronFiresAsThatDoes) {
  const std::vector<Spike> built_in = simulate(model_from(alpha_network("iaf_psc_alpha"), 100), {}).record;
  EXPECT_GT(built_in.size(), 500);
  EXPECT_EQ(simulate(model_from(alpha_network(nestml_path("alpha")), 100), {}).record, built_in);
}

TEST(Nestml, NeuronsHaveTheReferencesBitsOnEveryLayoutAndVectorWidth) {
  // The small populations share subgroups, but only those of one model.
  const std::string plateau = nestml_path("plateau");
  const Model model = model_from(
      alpha_network(nestml_path("alpha")) +
          population("p", 75, plateau,
                     "I_bias = 'uniform(100, 400)', noise = 200, tau_fall = 'uniform(10, 50)'") +
          population("q", 3, plateau, "I_bias = 400, is_adapting = false") +
          population("r", 2, nestml_path("alpha"), "I_e = 600") +
          projection("n", "p", "weight = 'normal(20, 80)'\nreceptor_type = 1") +
          projection("p", "p", "weight = 3\nreceptor_type = 2") + projection("p", "n", "weight = 20") +
          stimulus("poisson_generator", "p", "rate = 300\nweight = 0.5\nreceptor_type = 3") +
          stimulus("noise_generator", "p", "std = 100") +
          "[[recorder]]\nname = 'm'\nmodel = 'multimeter'\ntarget = 'p'\ninterval = 0.7\n"
          "record_from = ['V', 'I_slow', 'a__d', 'slow__X__tuft']\n",
      40);
  const Outcome reference = reference_outcome(model);
  EXPECT_GT(std::ranges::count_if(reference.record, [](Spike each) { return each.source >= 300; }), 100);
  for_every_vector_target([&] { EXPECT_EQ(simulate(model, {}), reference); });
  EXPECT_EQ(Trial(model).run_to(213, {2, 3, 2}, 30).run_to(model.last_step, {3, 1, 1}).outcome, reference);
}

std::string inline_population(const std::string& text, const std::string& params = "") {
  return fmt::format("[[population]]\nname = 'n'\nsize = 70\nmodel.text = '''{}'''\nparams = {{ {} }}\n",
                     text, params);
}

TEST(Nestml, AVariableThatIsNoNumberStopsTheRunAtItsStep) {
  const Model model =
      model_from(inline_population(edited(nestml_text("alpha"), "waiting = pause", "I_in = ln(-1) * 1 pA"),
                                   "I_e = 1000"),
                 10);
  const auto fails = ThrowsMessage<InputError>(HasSubstr("at 4.8 ms (step 48), neuron 1 of population 'n'"));
  EXPECT_THAT([&] { simulate(model, {}); }, fails);
  EXPECT_THAT([&] { reference_outcome(model); }, fails);
}

TEST(Nestml, ConditionsAndPortsAreChecked) {
  const std::string alpha = nestml_text("alpha"), closed = "model closed:\n state:\n  x real = 0\n";
  const std::pair<std::string, const char*> cases[] = {
      {inline_population(alpha, "V_reset = -50"), "breaks the condition on V_reset at the NESTML text:11:9"},
      {inline_population(alpha, "V_reset = 'uniform(-60, -50)'"), "breaks the condition on V_reset"},
      {inline_population(alpha, "waiting = 0.5"), "breaks the type integer of waiting"},
      {inline_population(alpha, "C_m = 0"), "C_m must be above 0"},
      {inline_population(alpha, "pause = 3"), "unknown parameter of alpha_neuron 'pause'"},
      {inline_population(closed, "") + projection("n", "n", ""), "of closed, has no input for spikes"},
      {inline_population(closed, "") + "[[stimulus]]\nmodel = 'dc_generator'\ntarget = 'n'\namplitude = 5\n",
       "a closed takes no current from a dc_generator"},
      {population("n", 1, "missing.nestml", ""), "cannot read missing.nestml"},
      {population("n", 9, nestml_path("plateau"), "") + projection("n", "n", ""),
       "needs a receptor_type from 1 to 3, for its ports proximal, tuft, soma"}};
  for (const auto& [text, message] : cases) {
    const std::string body = text;
    EXPECT_THAT([&] { check_neurons(model_from(body, 1)); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

std::string learning_network(const std::string& type, const std::string& params = "") {
  return "[[synapse_type]]\nname = 'l'\n" + type + "\n" +
         population("n", 150, "iaf_psc_exp", "I_e = 'uniform(370, 500)'" + params) +
         projection("n", "n", "synapse_type = 'l'\nweight = 'uniform(5, 30)'\ndelay = 'uniform(0.5, 3)'") +
         "[[recorder]]\nname = 'w'\nmodel = 'weight_sampler'\ntarget = 'n'\nsynapse_type = 'l'\ninterval = "
         "100\n";
}

std::string rule(const std::string& text, const std::string& params = "") {
  return fmt::format("model.text = '''{}'''\nparams = {{ {} }}", text, params);
}

TEST(Nestml, ACopyOfABuiltInRuleLearnsAsThatDoes) {
  const std::string params = "lambda = 0.05, mu_plus = 0.4, tau_plus = 12, Wmax = 40";
  const auto outcome = [](const std::string& text) { return simulate(model_from(text, 300), {}); };
  const Outcome built_in =
      outcome(learning_network("model = 'stdp_synapse'\nparams = {" + params + "}", ", tau_minus = 33"));
  const Outcome copy = outcome(learning_network(rule(nestml_text("pair"), params + ", tau_minus = 33")));
  EXPECT_EQ(copy.record, built_in.record);
  ASSERT_EQ(copy.samples.size(), 3 * 150 * 8);
  for (std::size_t i = 0; i < copy.samples.size(); ++i)
    ASSERT_NEAR(copy.samples[i].value, built_in.samples[i].value, 1e-9);
}

TEST(Nestml, RulesHaveTheReferencesBitsOnEveryLayoutAndVectorWidth) {
  const std::string decaying = edited(nestml_text("pair"), "after += 1", "after += 1\n        before = 0");
  const std::string nearest = edited(nestml_text("tagged"), "y_slow += 0.5", "y_slow = 0.5");
  const std::string rewarded =
      learning_network(rule(nestml_text("rewarded")) + "\nvolume_transmitter = 'v'") +
      population("v", 1, "volume_transmitter", "") + projection("n", "v", "");
  const std::string pools = "[[synapse_type]]\nname = 'p'\n" + rule(nestml_text("pools")) + "\n" +
                            projection("n", "n", "synapse_type = 'p'\nweight = 'normal(0, 300)'");
  for (const std::string& network : {learning_network(rule(nestml_text("tagged"), "tau_x = 1")),
                                     learning_network(rule(decaying, "mu_minus = 0.3")),
                                     learning_network(rule(nearest)) + pools, rewarded}) {
    const Model model = model_from(network, 300);
    const Outcome reference = reference_outcome(model);
    for_every_vector_target([&] { EXPECT_EQ(simulate(model, {}), reference); });
    EXPECT_EQ(Trial(model).run_to(1213, {2, 3, 2}, 30).run_to(model.last_step, {3, 1, 1}).outcome, reference);
  }
}

TEST(Nestml, AWeightThatChangesItsSignStopsTheRun) {
  const Model model =
      model_from(learning_network(rule(edited(nestml_text("tagged"), "max(0.0, w - rate)", "w - 9"))), 300);
  const auto fails = ThrowsMessage<InputError>(HasSubstr("if a weight changes its sign"));
  EXPECT_THAT([&] { simulate(model, {}); }, fails);
  EXPECT_THAT([&] { reference_outcome(model); }, fails);

  const Model releases = model_from("[[synapse_type]]\nname = 'p'\n" +
                                        rule(edited(nestml_text("pools"), "pool -=", "pool -= ln(-1) *")) +
                                        "\n" + population("n", 1, "iaf_psc_exp", "I_e = 1000") +
                                        projection("n", "n", "synapse_type = 'p'\ndelay = 5"),
                                    7);
  EXPECT_THAT([&] { simulate(releases, {}); }, fails);
  EXPECT_THAT([&] { reference_outcome(releases); }, fails);
}

TEST(Nestml, ATargetKeepsOneTimeConstantForItsTrace) {
  const auto check = [](const std::string& other, const std::string& params) {
    check_neurons(model_from(learning_network(rule(nestml_text("tagged")), params) +
                                 "[[synapse_type]]\nname = 'o'\n" + other + "\n" +
                                 projection("n", "n", "synapse_type = 'o'"),
                             1));
  };
  EXPECT_THAT([&] { check(rule(nestml_text("pair")), ""); },
              ThrowsMessage<InputError>(HasSubstr("25 and 20 ms")));
  EXPECT_THAT([&] { check("model = 'stdp_synapse'", ""); },
              ThrowsMessage<InputError>(HasSubstr("needs a tau_minus of 25 ms")));
  check("model = 'stdp_synapse'", ", tau_minus = 25");
  EXPECT_THAT([&] { check(rule(edited(nestml_text("tagged"), "y_slow += 0.5", "y_slow = 0.5")), ""); },
              ThrowsMessage<InputError>(HasSubstr("another sets that trace")));
}

}  // namespace
}  // namespace spikemux::sim::test
