// Positions and masks in a model file.
#include "model/loading.hpp"
#include "numerics/statistics.hpp"
#include "simulator/model/branches/wiring_difference.hpp"
#include "simulator/space/mask.hpp"

namespace spikemux::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Model with_layer(const std::string& positions, const std::string& more = "", int size = 6) {
  return model_with("[[population]]\nname = 'L'\nmodel = 'iaf_psc_exp'\nsize = " + std::to_string(size) +
                    "\npositions = { " + positions + " }\n" + more);
}

Model with_rule(const std::string& keys, const std::string& positions = "shape = [3, 2], edge_wrap = true") {
  return with_layer(positions, "[[projection]]\nsource = 'L'\ntarget = 'L'\n" + keys);
}

Model with_mask(const std::string& mask) { return with_rule("rule = 'pairwise_bernoulli'\nmask = " + mask); }

std::vector<double> coordinates(const Model& model) {
  const std::span<const double> all = model.populations[2].layer->points.coordinates();
  return {all.begin(), all.end()};
}

TEST(Positions, AGridRunsDownEachColumn) {
  EXPECT_THAT(coordinates(with_layer("shape = [3, 2], extent = [3, 4], center = [10, 0]")),
              ElementsAre(9, 1, 9, -1, 10, 1, 10, -1, 11, 1, 11, -1));
}

TEST(Positions, AreDrawnIndependentlyOfEachOtherAndOfIds) {
  const std::string drawn =
      "x = 'uniform()', y = 'uniform()', z = { distribution = 'normal', mean = 0, std = 1 }";
  const std::vector<double> all = coordinates(with_layer(drawn, "", 5000));
  std::vector<double> axes[3], ids(5000);
  for (std::size_t i = 0; i < 15000; ++i) axes[i % 3].push_back(all[i]);
  std::iota(ids.begin(), ids.end(), 0);
  expect_distributed_as(axes[1], [](double y) { return y; });
  expect_distributed_as(axes[2], normal_cdf);
  expect_uncorrelated(axes[0], axes[1]);
  expect_uncorrelated(axes[0], ids);
  EXPECT_NE(coordinates(with_layer(drawn, "stream = 9")), coordinates(with_layer(drawn)));
  EXPECT_EQ(coordinates(with_layer(drawn, "stream = 9")),
            coordinates(with_layer(drawn + ", draws.stream = 9")));
}

TEST(Positions, GiveParametersTheirValues) {
  const std::string positions = "x = [1, 2, 3, 4, 5, 6], y = 0.5";
  EXPECT_EQ(with_layer(positions, "params.I_e = '10 * x + y'").digest,
            with_layer(positions, "params.I_e = [10.5, 20.5, 30.5, 40.5, 50.5, 60.5]").digest);
}

TEST(Positions, GiveEachPortRandomNumbersOfItsOwn) {
  const Model model = model_with(
      "[[population]]\nname = 'M'\nmodel = 'iaf_psc_exp_multisynapse'\nsize = 100\npositions.shape = [10, "
      "10]\n"
      "params.tau_syn = ['uniform(1, 3) + x', 'uniform(1, 3) + x', 'uniform(1, 3) + x']");
  std::set<double> values;
  for (const NeuronValue& port : model.populations.back().port_parameters.begin()->second)
    std::ranges::copy(std::get<std::vector<double>>(port), std::inserter(values, values.end()));
  EXPECT_EQ(values.size(), 300U);
}

TEST(Positions, AnAngleHasTheCorrectlyRoundedSine) {
  EXPECT_EQ(Angle::of_degrees(30).sin, 0.49999999999999994);
  EXPECT_EQ(Angle::of_degrees(-60).cos, 0.5000000000000001);
  EXPECT_EQ(Angle::of_degrees(315).sin, -0.7071067811865477);
  EXPECT_EQ(Angle::of_degrees(0).sin, 0);
}

TEST(Positions, MistakesAreNamed) {
  const std::pair<const char*, const char*> layers[] = {
      {"shape = [2, 2]", "m.toml:15: this shape has 4 places, but the population has 6 neurons"},
      {"shape = [6]", "an array of 2 or 3 numbers"},
      {"shape = [3, 2], extent = [1, 1, 1]", "extent has 3 numbers, but the positions have 2 axes"},
      {"shape = [3, 2], extent = [1, 0]", "above 0"},
      {"shape = [3, 2], x = 1", "key of positions with a shape"},
      {"x = [1, 2], y = 0", "x has 2 values"},
      {"x = 1e31, y = 0", "which is the limit"},
      {"x = [1, 2, 3, 4, 5, 6], y = 0, extent = [4, 4]", "the positions spread over [5, 0]"}};
  for (const auto& each : layers)
    EXPECT_THAT(refusal_of([&] { with_layer(each.first); }), HasSubstr(each.second));
  EXPECT_THAT(refusal_of([] { with_layer("x = 0, y = 0", "", 100'000'001); }),
              HasSubstr("the limit is 100000000"));
  EXPECT_THAT(refusal_of([] { with_layer("shape = [3, 2]", "params.I_e = 'z'"); }),
              HasSubstr("z needs a population"));
}

TEST(Masks, MistakesAreNamed) {
  const std::pair<const char*, const char*> masks[] = {
      {"{ anchor = [0, 0] }", "a mask needs exactly one of"},
      {"{ spherical.radius = 0.1 }", "spherical is a mask with 3 axes, but the positions have 2"},
      {"{ circular.radius = 0.6 }", "allow_oversized_mask"},
      {"{ grid.shape = [1, 3] }", "allow_oversized_mask"},
      {"{ grid.shape = [1, 1], anchor = [0.5, 0] }", "a whole number"},
      {"{ doughnut = { inner_radius = 0.3, outer_radius = 0.2 } }", "below outer_radius"},
      {"{ elliptical = { major_axis = 0.1, minor_axis = 0.2 } }", "at most major_axis"},
      {"{ rectangular = { lower_left = [0, 0], upper_right = [1, 0] } }", "above lower_left"}};
  for (const auto& each : masks)
    EXPECT_THAT(refusal_of([&] { with_mask(each.first); }), HasSubstr(each.second));
  const std::pair<const char*, const char*> rules[] = {
      {"rule = 'all_to_all'\nmask.circular.radius = 0.1", "the rule all_to_all takes no mask"},
      {"rule = 'all_to_all'\nweight = 'distance_z'", "distance_z needs positions with a z"},
      {"rule = 'all_to_all'\ndelay = 'distance'", "bound it with redraw, min or max"},
      {"rule = 'fixed_indegree'\nindegree = 1\np = '-1 - distance'", "above 0 for some pairs"},
      {"rule = 'pairwise_poisson'\npairwise_avg_num_conns = 1e9", "more than the limit"},
      {"rule = 'pairwise_poisson'\npairwise_avg_num_conns = 1\nallow_multapses = false",
       "true for pairwise_poisson"}};
  for (const auto& each : rules)
    EXPECT_THAT(refusal_of([&] { with_rule(each.first); }), HasSubstr(each.second));
  for (const std::string key : {"mask.circular.radius = 1", "p = 'distance'"}) {
    const std::string text =
        "[[projection]]\nsource = ['P', 'L']\ntarget = 'L'\nrule = 'pairwise_bernoulli'\n" + key;
    EXPECT_THAT(refusal_of([&] { with_layer("shape = [3, 2]", text); }),
                HasSubstr("needs sources within one population"));
  }
}

TEST(Masks, ABranchKeepsThemAndThePositions) {
  const Model origin = with_mask("{ circular.radius = 0.4 }");
  EXPECT_EQ(wiring_difference(origin, with_mask("{ circular.radius = 0.4, anchor = [0, 0] }")), "");
  EXPECT_THAT(wiring_difference(origin, with_mask("{ circular.radius = 0.3 }")),
              HasSubstr("differs in its mask"));
  EXPECT_THAT(wiring_difference(with_layer("shape = [3, 2]"), with_layer("shape = [3, 2], edge_wrap = true")),
              HasSubstr("differs in its positions"));
}

}  // namespace
}  // namespace spikemux::sim
