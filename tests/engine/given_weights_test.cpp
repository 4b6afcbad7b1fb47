// A weight that is given as a number reaches an iaf_psc_delta as that double.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>

#include "dynamics/models.hpp"
#include "engine/harness.hpp"

namespace spikemux::sim::test {
namespace {

const Layout layouts[] = {{},
                          {.processes = 2, .threads = 3, .workers = 2, .sharing = Sharing::by_source},
                          {.processes = 3, .threads = 2, .workers = 2, .compression = Compression::off}};

/// Neuron 0 fires in step 11.
const std::string input = population("input", 1, "parrot_neuron") + generator("input", "1.0");

/// Two neurons: the first has its threshold at `gap`, the second at the next double above.
std::string relays(const std::string& name, double gap) {
  return population(name, 2, "iaf_psc_delta",
                    fmt::format("E_L = 0, V_m = 0, V_reset = -1, V_th = [{:.17e}, {:.17e}]", gap,
                                std::nextafter(gap, infinity)));
}

/// The first of each pair of relays must fire, also after a checkpoint with the input under way.
void expect_first_of_each_pair(const std::string& text) {
  const Model model = model_from(input + text, 10);
  std::vector<Spike> expected = {{11, 0}};
  for (SourceId neuron = 1; neuron < model.neurons(); neuron += 2) expected.push_back({21, neuron});
  const Outcome reference = reference_outcome(model);
  EXPECT_EQ(reference.record, expected) << text;
  for (const Layout& layout : layouts) {
    EXPECT_EQ(Trial(model).run_to(20, layout).run_to(100, layouts[1]).outcome, reference) << layout << text;
  }
}

TEST(GivenWeights, FireARelayThroughEverySynapseModel) {
  for (const std::string& type :
       {synapse_type("type", "static_synapse"), synapse_type("type", "tsodyks2_synapse", "U = 1, u = 1"),
        synapse_type("type", "stdp_pl_synapse_hom")}) {
    for (const std::vector<double>& gaps : {std::vector{15.7, 0.1, 10.3, 19.9}, {15.7, 1.1e-15, 7e8 / 3}}) {
      std::string text = type;
      for (const double gap : gaps) {
        const std::string name = fmt::to_string(gap);
        text += relays(name, gap) + all_to_all("input", name, name, "synapse_type = 'type'");
      }
      expect_first_of_each_pair(text);
    }
  }
}

TEST(GivenWeights, KeepAllDigitsDownToTheSmallestFloat32) {
  for (const std::string& type :
       {synapse_type("type", "static_synapse"), synapse_type("type", "tsodyks2_synapse", "U = 1, u = 1"),
        synapse_type("type", "stdp_pl_synapse_hom")}) {
    const std::vector<double> lists[] = {{1.1e-27}, {1.3e-38}, {15.7, 1.1e-27, 1.7e-33, 1.3e-38}};
    for (const std::vector<double>& gaps : lists) {
      std::string text = type;
      for (const double gap : gaps) {
        const std::string name = fmt::to_string(gap);
        text += relays(name, gap) + all_to_all("input", name, name, "synapse_type = 'type'");
      }
      expect_first_of_each_pair(text);
    }
  }
  expect_first_of_each_pair(relays("relays", 1.3e-38) + all_to_all("input", "relays", "1.3e-38") +
                            all_to_all("input", "relays", "1.1e-27") +
                            all_to_all("input", "relays", "-1.1e-27"));
}

TEST(GivenWeights, ThatArriveTogetherAreSummedExactly) {
  const auto through = [](std::initializer_list<const char*> weights) {
    std::string text;
    for (const char* weight : weights) text += all_to_all("input", "relays", weight);
    return text;
  };
  // Added one by one, ten of these make 0.9999999999999999.
  expect_first_of_each_pair(relays("relays", 1) +
                            through({"0.1", "0.1", "0.1", "0.1", "0.1", "0.1", "0.1", "0.1", "0.1", "0.1"}));
  expect_first_of_each_pair(relays("relays", 15.7) + through({"100000000.1", "15.7", "-100000000.1"}));
  expect_first_of_each_pair(relays("relays", 15.7) + through({"15.7", "4", "-4"}));
}

TEST(GivenWeights, ThatAFloat32HoldsAreSummedExactlyToo) {
  expect_first_of_each_pair(relays("relays", 0x1p-57) + all_to_all("input", "relays", "256") +
                            all_to_all("input", "relays", "-256") +
                            all_to_all("input", "relays", fmt::format("{:.17e}", 0x1p-57)));
}

TEST(GivenWeights, ThatAreRoundAreReleasedAsDoubles) {
  const std::string type = synapse_type("type", "tsodyks2_synapse", "U = 0.7, u = 0.7");
  expect_first_of_each_pair(
      type + relays("one", 0.7) + all_to_all("input", "one", "1", "synapse_type = 'type'") +
      relays("four", 4 * 0.7) + all_to_all("input", "four", "4", "synapse_type = 'type'"));
}

/// Neuron 1 gets one spike in step 21, and one in step 61, between which it has fired. Returns `quantity`
/// then, and the weight.
std::array<double, 2> after_second_spike(const std::string& target, const std::string& quantity,
                                         const std::string& type, const std::string& weight) {
  const Model model =
      model_from(type + population("input", 1, "parrot_neuron") + generator("input", "1.0, 5.0") + target +
                     all_to_all("input", "target", weight, "synapse_type = 'type'") +
                     fmt::format("[[recorder]]\nname = 'm'\nmodel = 'multimeter'\ntarget = "
                                 "'target'\nrecord_from = ['{}']\ninterval = 6.1\n",
                                 quantity) +
                     "[[recorder]]\nname = 'w'\nmodel = 'weight_sampler'\ntarget = 'target'\nsynapse_type = "
                     "'type'\ninterval = 6.2\n",
                 7);
  const Outcome reference = reference_outcome(model);
  for (const Layout& layout : layouts)
    EXPECT_EQ(Trial(model).run_to(60, layout).run_to(70, layouts[1]).outcome, reference) << layout;
  return {reference.samples.at(0).value, reference.samples.at(1).value};
}

TEST(GivenWeights, ThatAreRoundAreLearnedAndDeliveredAsDoubles) {
  for (const char* weight : {"4", "0"}) {
    const auto [potential, learned] = after_second_spike(
        population("target", 1, "iaf_psc_delta", "E_L = 0, V_m = 0, V_reset = 0, V_th = 20, t_ref = 0") +
            generator("target", "3.0", "weight = 30"),
        "V_m", synapse_type("type", "stdp_pl_synapse_hom", "mu = 0"), weight);
    EXPECT_NE(learned, static_cast<float>(learned));
    EXPECT_EQ(potential, learned) << weight;
  }
}

TEST(PlasticWeights, KeepAFloat32sDigitsHoweverFarTheyFall) {
  const std::string target = population("target", 1, "iaf_psc_exp", "tau_syn_ex = 0.001, tau_minus = 1e30") +
                             generator("target", "3.0", "weight = 1e9");
  const auto [current, learned] = after_second_spike(
      target, "I_syn_ex",
      synapse_type("type", "stdp_pl_synapse_hom", "lambda = 1e-20, alpha = 0.999999999e20"), "1e6");
  EXPECT_GT(learned, 0);
  EXPECT_LT(learned, 1e-2);
  EXPECT_EQ(current, static_cast<float>(learned));
}

TEST(PlasticWeights, KeepAFloat32sDigitsOfAnyRelease) {
  for (const double release : {1e-4, 1e-10, 1e-30}) {
    const Model model =
        model_from(synapse_type("type", "tsodyks2_synapse", fmt::format("U = {0}, u = {0}", release)) +
                       input + population("target", 1, "iaf_psc_exp") +
                       all_to_all("input", "target", "1e10", "synapse_type = 'type'") +
                       "[[recorder]]\nname = 'm'\nmodel = 'multimeter'\ntarget = 'target'\nrecord_from = "
                       "['I_syn_ex']\ninterval = 2.1\n",
                   3);
    const Outcome reference = reference_outcome(model);
    EXPECT_EQ(reference.samples.at(0).value, static_cast<float>(1e10 * release));
    for (const Layout& layout : layouts)
      EXPECT_EQ(Trial(model).run_to(20, layout).run_to(30, layouts[1]).outcome, reference) << layout;
  }
}

TEST(GivenWeights, AlsoArriveWhereLongDelaysMakeTheSumsLarge) {
  expect_first_of_each_pair(relays("relays", 15.7) + all_to_all("input", "relays", "15.7") +
                            all_to_all("relays", "relays", "1.1e-20", "delay = 6553"));
}

TEST(GivenWeights, LeaveDrawnOnesAndCurrentsAsTheyAre) {
  const std::string network = population("a", 40, "iaf_psc_exp", "I_e = " + uniform(380, 500)) +
                              population("b", 40, "iaf_psc_delta", "I_e = " + uniform(380, 500)) +
                              all_to_all("a", "a", "3.3") + all_to_all("a", "b", uniform(-0.2, 0.3)) +
                              population("c", 1, "iaf_psc_delta") + "record = false\n";
  const Model mixed = model_from(network + all_to_all("a", "c", "0.1") + all_to_all("b", "c", "0.2"), 200);
  const Outcome outcome = reference_outcome(mixed);
  EXPECT_GT(outcome.record.size(), 500U);
  EXPECT_EQ(outcome.record, reference_outcome(model_from(network, 200)).record);
  for (const Layout& layout : layouts) EXPECT_EQ(simulate(mixed, layout), outcome) << layout;
}

TEST(GivenWeights, TooSmallForFloat32StillLearn) {
  const Model model = model_from(synapse_type("type", "stdp_pl_synapse_hom", "lambda = 1, alpha = 0") +
                                     population("a", 1, "iaf_psc_exp", "I_e = 900") +
                                     population("b", 1, "iaf_psc_exp", "I_e = 400") +
                                     all_to_all("a", "b", "1e-60", "synapse_type = 'type'"),
                                 2000);
  const Outcome outcome = reference_outcome(model);
  const auto fired = std::ranges::count(outcome.record, 1U, &Spike::source);
  EXPECT_GT(fired, 80) << "without input it fires 67 times";
  EXPECT_EQ(simulate(model, layouts[1]), outcome);
}

}  // namespace
}  // namespace spikemux::sim::test
