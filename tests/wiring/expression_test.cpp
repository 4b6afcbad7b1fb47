// What expressions draw, and what is known of that beforehand.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numbers>
#include <random>

#include "model/loading.hpp"
#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"
#include "simulator/model/values/expression_parser.hpp"
#include "wiring/drawing.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;

std::vector<double> values_of(const std::string& text, std::size_t count = 50'000, SourceId first = 0) {
  std::vector<SourceId> neurons(count);
  std::iota(neurons.begin(), neurons.end(), first);
  std::vector<double> values(count);
  draw({.kind = Distribution::Kind::expression, .expression = parse_expression(text)}, {5}, neurons, values);
  return values;
}

Model onto_e(const std::string& keys) {
  return model_with("[[projection]]\nsource = 'E'\ntarget = 'E'\n" + keys);
}
Model with_value(const std::string& key, const std::string& text) {
  return onto_e(fmt::format("rule = 'all_to_all'\n{} = '{}'", key, text));
}

TEST(Expression, ComputesAsPythonDoes) {
  const std::pair<const char*, double> cases[] = {{"1 + 2 * 3", 7},
                                                  {"8 / 4 / 2", 1},
                                                  {"1 - 2 - 3", -4},
                                                  {"-2 ** 2", -4},
                                                  {"(-2) ** 3", -8},
                                                  {"2 ** 3 ** 2", 512},
                                                  {"2 ** -2", 0.25},
                                                  {"9 ** .5", 3},
                                                  {"1e-1 + +2E+1", 20.1},
                                                  {"1 + 1 == 2", 1},
                                                  {"2 != 2", 0},
                                                  {"3 > 2", 1},
                                                  {"2 >= 3", 0},
                                                  {"2 < 2", 0},
                                                  {"2 <= 2", 1},
                                                  {"min(3, inf)", 3},
                                                  {"max(value = 4, x = abs(-5),)", 5},
                                                  {"conditional(1 > 2, 3, 4)", 4},
                                                  {"normal(0.7, std = 0)", 0.7},
                                                  {"max(uniform(), 2)", 2},
                                                  {"exp(0) + sin(0)", 1}};
  for (const auto& [text, value] : cases) EXPECT_EQ(values_of(text, 1)[0], value) << text;
}

TEST(Expression, WholePowersOfANumberAreExact) {
  const std::vector<double> exponents = values_of("uniform_int(40) - 20", 500);
  for (const double base : {2.0, 10.0, 3.0, 0.5}) {
    const std::vector<double> powers = values_of(fmt::format("{} ** (uniform_int(40) - 20)", base), 500);
    for (std::size_t i = 0; i < powers.size(); ++i)
      ASSERT_EQ(powers[i], std::pow(base, exponents[i])) << base << " ** " << exponents[i];
  }
  EXPECT_EQ(std::ranges::max(values_of("10 ** min(uniform(0, 3), 2)", 100)), 100);
  EXPECT_EQ(count_of(draw_all(onto_e("rule = 'pairwise_bernoulli'\np = 'target_index == 2**source_index'"))),
            4U);
}

TEST(Expression, DrawsItsDistribution) {
  const auto check = [](const char* text, const std::function<double(double)>& cdf) {
    SCOPED_TRACE(text);
    expect_distributed_as(values_of(text), cdf);
  };
  check("uniform(2, 5)", [](double x) { return (x - 2) / 3; });
  check("1 + exponential(3)", [](double x) { return -std::expm1((1 - x) / 3); });
  check("1.5 + lognormal(1, 0.5)", [](double x) { return normal_cdf(2 * std::log(x - 1.5) - 2); });
  check("normal(1, 3) - normal(0, 4)", [](double x) { return normal_cdf((x - 1) / 5); });
  check("normal() ** 2 + normal() ** 2", [](double x) { return -std::expm1(-x / 2); });
  check("uniform() ** 2.5", [](double x) { return std::pow(x, 0.4); });
  check("10 ** uniform()", [](double x) { return std::log10(x); });
  check("uniform_int(7) + uniform()", [](double x) { return x / 7; });
  check("cos(uniform(0, pi))", [](double x) { return 1 - std::acos(x) / std::numbers::pi; });
  check("sin(uniform())", [](double x) { return std::asin(x); });
  check("max(uniform(), uniform())", [](double x) { return x * x; });
  check("conditional(uniform() < 0.25, uniform(), uniform(1, 4))", [](double x) { return x / 4; });
  check("redraw(normal() / normal(), -1, 1)",
        [](double x) { return 0.5 + 2 * std::atan(x) / std::numbers::pi; });
  check("redraw(redraw(uniform(0, 9), max = 1) + uniform(), max = 1)", [](double x) { return x * x; });
}

TEST(Expression, DrawsEachTryOfNestedRedrawsAfresh) {
  const std::string coin = "redraw(uniform_int(4), max = 1)";
  const std::string three = fmt::format("(redraw(2 * {} + uniform_int(2), min = 1) - 1)", coin);
  const std::pair<std::string, std::size_t> dice[] = {
      {three, 3},
      {fmt::format("redraw(2 * {0} + {0}, max = 2)", coin), 3},
      {fmt::format("redraw({}, max = 1)", three), 2},
      {fmt::format("redraw(2 * {} + uniform_int(2), max = 2)", three), 3},
      {fmt::format("redraw(2 * redraw({}, max = 1) + {}, max = 2)", three, coin), 3}};
  for (const auto& [text, faces] : dice) {
    SCOPED_TRACE(text);
    std::vector<double> counts(faces);
    for (const double value : values_of(text)) ++counts.at(static_cast<std::size_t>(value));
    expect_even_counts(counts);
  }
}

TEST(Expression, KeepsTheReleasedDigestsOfNestedRedrawsThatHadNoBias) {
  EXPECT_EQ(with_value("weight", "redraw(exp(redraw(normal(), min = 0)), max = 2)").digest,
            0xd67732b9bdf970eaU);
  EXPECT_EQ(with_value("weight", "redraw(redraw(normal(), min = 0) + uniform(), min = 0)").digest,
            0xc42c97af7f557923U);
  EXPECT_EQ(with_value("weight", "redraw(redraw(uniform(), min = 0) + normal(), min = 0)").digest,
            0x5311f3ce79f1a1b9U);
}

std::string random_text(std::mt19937& random, int depth) {
  const std::vector<std::string> leaves = {"0",
                                           "1",
                                           "-2.5",
                                           "1e-300",
                                           "1e300",
                                           "uniform()",
                                           "uniform(-3, 2)",
                                           "uniform(1, 1.0000000000000004)",
                                           "uniform_int(3)",
                                           "uniform_int(90)",
                                           "normal(8, 1)",
                                           "lognormal()",
                                           "exponential(-2)"};
  const std::vector<std::string> forms = {"(# + #)",
                                          "(# - #)",
                                          "(# * #)",
                                          "(# / #)",
                                          "(#) ** 2",
                                          "(#) ** 3",
                                          "(#) ** 0.5",
                                          "(#) ** -1.7",
                                          "(#) ** 0",
                                          "(# < #)",
                                          "(# >= #)",
                                          "(# == #)",
                                          "(# != #)",
                                          "exp(#)",
                                          "sin(#)",
                                          "cos(#)",
                                          "abs(#)",
                                          "min(#, #)",
                                          "max(#, #)",
                                          "conditional(#, #, #)",
                                          "redraw(conditional(uniform_int(2), #, normal()), -1, 3)"};
  if (depth == 0 || random() % 5 == 0) return leaves[random() % leaves.size()];
  std::string text;
  for (const char each : forms[random() % forms.size()])
    text += each == '#' ? random_text(random, depth - 1) : std::string(1, each);
  return text;
}

TEST(Expression, KeepsItsBoundsAndItsBitsAtAnyWidthAndInAnyCompany) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  int accepted = 0;
  for (int trial = 0; trial < 1000; ++trial) {
    const std::string text = random_text(random, 1 + trial % 4);
    SCOPED_TRACE(text);
    if (refusal_of([&] { parse_expression(text); }) != "accepted") continue;
    ++accepted;
    const auto parts = parse_expression(text)->whole().values.parts;
    const std::vector<double> values = values_of(text, 1500);
    for (const double value : values) {
      ASSERT_TRUE(std::ranges::any_of(parts, [&](auto part) {
        return part.low <= value && value <= part.high;
      })) << value;
    }
    for_every_vector_target(
        [&] { ASSERT_EQ(values_of(text, 101, 1399), std::vector(values.begin() + 1399, values.end())); });
  }
  EXPECT_GT(accepted, 700);
}

TEST(Expression, HasTightBounds) {
  const std::pair<const char*, ValueRange> cases[] = {
      {"1.5 + exponential(2)", {1.5, 47.248}},
      {"normal() ** 2", {0, 6.34 * 6.34}},
      {"sin(uniform(0, 2))", {0, 1}},
      {"1 / conditional(uniform() < 0.5, -2, 4)", {-0.5, 0.25}},
      {"redraw(uniform_int(9), 1.5, 6.5)", {2, 6}}};
  for (const auto& [text, range] : cases) {
    const ValueRange found = parse_expression(text)->whole().values.range();
    EXPECT_NEAR(found.low, range.low, 1e-9) << text;
    EXPECT_NEAR(found.high, range.high, 1e-9) << text;
  }
  EXPECT_LT(exponential_deviates.low, -std::log1p(-0x1p-33));
  EXPECT_GT(exponential_deviates.high, -std::log(0x1p-33));
  EXPECT_EQ(with_value("delay", "1.5 + lognormal(0, 0.5)").interval_steps, 15);
}

TEST(Expression, ProvidesForWhatIsTooRareToBeSampled) {
  const Model model = onto_e(
      "rule = 'pairwise_bernoulli'\np = 'uniform() < 1e-9'\nweight = 'conditional(uniform() < 1e-9, 1e-6, "
      "100)'");
  const ProjectionBounds bounds = bounds_of(model, model.projections[0]);
  EXPECT_EQ(small_weight_of(model.projections[0]), 1e-6);
  EXPECT_GT(bounds.expected_connections, 0);
}

TEST(Expression, IsRefusedWithItsPlace) {
  const std::pair<std::string, const char*> cases[] = {
      {"", "at the end of '': expected a number"},
      {"1 + nromal()", "m.toml:15: in the expression of weight, at character 5, 'nromal()': unknown name"},
      {"nest.random.normal()", "write only normal"},
      {"(1 + 2", "expected ')'"},
      {"2 ^ 3", "write a power as **"},
      {"1 < 2 < 3", "character 7, '< 3': expected an operator"},
      {"1e999", "a double can hold"},
      {"normal", "expected the arguments of normal(mean, std)"},
      {"normal(0 1)", "expected ',' or ')'"},
      {"normal(sigma = 1)", "normal(mean, std) has no such argument"},
      {"normal(0, 1, 2)", "has no such argument"},
      {"normal(0, mean = 1)", "mean is given twice"},
      {"normal(0, -1)", "std must be at least 0"},
      {"min(1)", "needs its value"},
      {"uniform(2, 1)", "max must be at least min (2)"},
      {"uniform(0, inf)", "must be finite"},
      {"uniform(0, uniform())", "max must be one number"},
      {"uniform_int(2.5)", "whole number"},
      {"uniform() ** uniform()", "a power needs"},
      {"1 + normal() ** 0.5", "character 14, '** 0.5': this may give no number"},
      {"1 / normal()", "may be infinite"},
      {"redraw(uniform(), 2, 3)", "keep none of the values"},
      {"redraw(normal(), 6)", "hardly any lies between 6 and inf"},
      {"exp(uniform(0, 100))", "does not fit in float32"},
      {std::string(999, '('), "nested 50 deep"},
      {std::string(4001, '1'), "4000 characters"}};
  for (const auto& each : cases)
    EXPECT_THAT(refusal_of([&] { with_value("weight", each.first); }), HasSubstr(each.second));
  EXPECT_THAT(refusal_of([] { with_value("delay", "exponential(2)"); }), HasSubstr("less than one step"));
  EXPECT_THAT(refusal_of([] { with_value("delay", "1 + lognormal(0, 2)"); }), HasSubstr("exceeds the limit"));
  EXPECT_THAT(refusal_of([] { model_with("params = { tau_minus = 'source_index' }"); }),
              HasSubstr("unknown name"));
}

TEST(Expression, CountsInTheDigestButItsSpellingDoesNot) {
  const auto digest = [](const char* text) { return with_value("weight", text).digest; };
  EXPECT_EQ(digest("1+normal(0,2)"), digest("(1.0) + normal(std = 4 / 2)"));
  EXPECT_NE(digest("1+normal(0,2)"), digest("1+normal(0,3)"));
  EXPECT_EQ(digest("2 * 4"), onto_e("rule = 'all_to_all'\nweight = 8").digest);
  EXPECT_NE(onto_e("rule = 'pairwise_bernoulli'\np = 'uniform() < 0.1'").digest,
            onto_e("rule = 'pairwise_bernoulli'\np = 'uniform() < 0.2'").digest);
}

TEST(Expression, KnowsThePair) {
  const Incoming incoming = draw_all(onto_e(
      "rule = 'pairwise_bernoulli'\np = 'abs(source_index - target_index) == 1'\ndelay = '1 + target_index'\n"
      "weight = 'conditional(source_index > 3, conditional(target_index > 4, source_index, 0.5), "
      "-target_index)'"));
  EXPECT_EQ(count_of(incoming), 18);
  EXPECT_THAT(incoming[4], testing::ElementsAre(Drawn{0, 3, -4, 50}, Drawn{0, 5, 0.5, 50}));
  EXPECT_THAT(incoming[9], testing::ElementsAre(Drawn{0, 8, 8, 100}));
}

TEST(Expression, GivesEachPairItsProbability) {
  const Model model = model_with(
      "[[population]]\nname = 'T'\nsize = 20000\nmodel = 'iaf_psc_exp'\n[[projection]]\nsource = 'E'\ntarget "
      "= 'T'\n"
      "rule = 'pairwise_bernoulli'\np = 'uniform(0, 0.06) * (1 + source_index)'\nweight = 'uniform()'");
  const Incoming incoming = draw_all(model);
  std::vector<double> counts(10), shares(10), weights;
  for (const auto& connections : incoming) {
    for (const Drawn& each : connections) {
      ++counts.at(each.source);
      weights.push_back(each.weight);
    }
  }
  for (int source = 0; source < 10; ++source) shares[source] = (source + 1) / 55.0;
  expect_counts_fit(counts, shares);
  EXPECT_NEAR(static_cast<double>(weights.size()), 20000 * 0.03 * 55, 800);
  expect_distributed_as(weights, [](double x) { return x; });
  EXPECT_EQ(draw_all(model, Detail::all, 7), incoming);
}

TEST(Expression, KeepsLikelyWeightsOntoAPotentialAsDoubles) {
  for (const std::string weight : {"0.1", "'min(uniform(0, 1e6), 0.1)'"}) {
    const Model model = model_with(
        "[[population]]\nname = 'D'\nsize = 3\nmodel = 'iaf_psc_delta'\n"
        "[[projection]]\nsource = 'E'\ntarget = ['E', 'D']\nrule = 'all_to_all'\nweight = " +
        weight);
    std::array<std::vector<double>, 2> weights;
    Wiring(model, {}).draw(std::vector<SourceId>{9, 15}, Detail::all, [&](const ConnectionBatch& batch) {
      for (std::size_t i = 0; i < batch.sources.size(); ++i)
        weights[batch.targets[i]].push_back(batch.weight(i));
    });
    EXPECT_EQ(weights[0], std::vector<double>(10, 0.1F));
    EXPECT_EQ(weights[1], std::vector<double>(10, 0.1));
  }
}

}  // namespace
}  // namespace spikemux::sim
