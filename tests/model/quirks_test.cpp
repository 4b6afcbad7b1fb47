// A quirk shows in the digest or in a refusal exactly where it matters, so that stored runs can be judged.
#include "simulator/model/values/quirks.hpp"

#include <fmt/format.h>

#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

std::string outcome_of(const std::string& text, const std::string& setting) {
  Digest digest = 0;
  const std::string refusal =
      refusal_of([&] { digest = model_with(text, {.assignments = {"simulation." + setting}}).digest; });
  return fmt::format("{} {}", refusal, digest);
}

std::string quirks_that_matter(const std::string& text) {
  std::string names;
  const std::string without = outcome_of(text, "quirks=[]");
  for (const QuirkText& each : quirk_texts) {
    const std::string with = outcome_of(text, fmt::format("quirks=['{}']", each.name));
    if (with != without) names += with.starts_with("accepted") ? each.name : with;
  }
  return names.empty() && !without.starts_with("accepted") ? without : names;
}

const std::string onto_e =
    "[[projection]]\nsource = 'E'\ntarget = 'E'\nrule = 'fixed_indegree'\nindegree = 3\n";
const std::string poisson = "[[stimulus]]\nmodel = 'poisson_generator'\ntarget = 'E'\nrate = 5\n";
const std::string learning =
    "[[synapse_type]]\nname = 's'\nmodel = 'stdp_synapse'\n" + onto_e + "synapse_type = 's'\n";

std::string layer(int side, std::string_view keys) {
  return fmt::format(
      "[[population]]\nname = 'L'\nsize = {}\npositions = {{ shape = [{}, {}], edge_wrap = true }}\n{}\n",
      side * side, side, side, keys);
}

std::string ports(std::string_view values) {
  return layer(2, fmt::format("model = 'iaf_psc_exp_multisynapse'\nparams.tau_syn = [{}]", values));
}

std::string masked(int side, const std::string& keys) {
  return layer(side,
               "model = 'parrot_neuron'\n[[projection]]\nsource = 'L'\ntarget = 'L'\nrule = "
               "'pairwise_bernoulli'\nallow_oversized_mask = true\n" +
                   keys);
}

std::string cloud(std::string_view name, std::string_view keys) {
  return fmt::format(
      "[[population]]\nname = '{}'\nsize = 4\nmodel = 'parrot_neuron'\npositions = {{ x = 'uniform()', y = "
      "'uniform()'{} }}\n",
      name, keys);
}

TEST(Quirks, MatterToTheModelsThatTheyChange) {
  const std::pair<std::string, std::string> cases[] = {
      {"biased_redraws", onto_e + "weight = 'redraw(redraw(normal(), min = 0) + normal(), min = 1)'"},
      {"inexact_powers", onto_e + "weight = '2 ** source_index'"},
      {"shared_port_draws", ports("'uniform(1, 2) + x', 'uniform(3, 4) + y'")},
      {"nest_masks", masked(8, "mask.circular.radius = 0.8")},
      {"nest_masks", masked(8, "mask.circular.radius = 0.5\nallow_multapses = false")},
      {"undelayed_twins", poisson + "draws.stream = 7\n" + poisson + "draws.stream = 7\ndelay = 2"},
      {"shared_streams", poisson + "draws.stream = 1\n" + poisson},
      {"shared_streams", onto_e + onto_e + "draws.stream = 0"},
      {"shared_streams", cloud("A", "") + cloud("B", ", draws.stream = 2")},
      {"weights_of_either_sign", learning + "weight = 'conditional(source_index < 8, 20, -10)'"},
      {"weights_of_either_sign", learning + "weight = { distribution = 'normal', mean = 1, std = 10 }"}};
  for (const auto& [name, text] : cases) EXPECT_EQ(quirks_that_matter(text), name) << text;
}

TEST(Quirks, MatterToNoOtherModel) {
  const std::string texts[] = {
      onto_e + "weight = 'redraw(normal(), min = 0) * 10 ** uniform(0, 2) + source_index ** 2'",
      ports("'2 + x', 'uniform(3, 4) + y', 'uniform(1, 2)'"),
      masked(8, "mask.circular.radius = 0.5"),
      masked(7, "mask.circular.radius = 0.5\nallow_multapses = false"),
      masked(8, "mask.rectangular = { lower_left = [-2, -2], upper_right = [2, 2] }"),
      poisson + "draws.stream = 7\ndelay = 2\n" + poisson + "draws.stream = 7\ndelay = 2.01",
      poisson + "draws.stream = 7\ndelay = 'uniform(1, 2)'\n" + poisson +
          "draws.stream = 7\ndelay = 'uniform(1, 2)'",
      poisson + "draws.stream = 7\nneurons = [1]\n" + poisson + "draws.stream = 7\ndelay = 2\nneurons = [2]",
      poisson + "draws.stream = 1\n" + poisson + "stream = 1",
      poisson + "draws = { stream = 1, seed = 5 }\n" + poisson,
      poisson + "draws.stream = 1\n[[stimulus]]\nmodel = 'dc_generator'\ntarget = 'E'",
      learning + "weight = { distribution = 'normal', mean = 1, std = 10, min = 0 }"};
  for (const std::string& text : texts) EXPECT_EQ(quirks_that_matter(text), "") << text;
}

TEST(Quirks, WithoutThemAWeightOfTheOtherSignThanWmaxIsRefused) {
  const std::string text = learning + "weight = 'normal(1, 10)'";
  EXPECT_THAT(outcome_of(text, "seed=1"), testing::HasSubstr("m.toml:20: this weight may be negative"));
  EXPECT_THAT(outcome_of(text, "from_script=true"), testing::StartsWith("accepted"));  // as in NEST
}

}  // namespace
}  // namespace spikemux::sim
