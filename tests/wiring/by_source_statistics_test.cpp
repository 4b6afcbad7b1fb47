// Synapses that are drawn by source have the distributions of NEST's rules, without correlations.
#include <set>

#include "numerics/statistics.hpp"
#include "simulator/model/by_source.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/wiring/by_source/count_table.hpp"
#include "simulator/wiring/by_source/value_law.hpp"
#include "wiring/drawing.hpp"

namespace spikemux::sim {
namespace {

using Kind = Distribution::Kind;

Incoming draw_by_source(std::uint32_t neurons, const std::vector<Projection>& projections) {
  Model model = model_of(neurons, projections);
  wire_by_source(model);
  EXPECT_TRUE(std::ranges::all_of(model.projections, &Projection::by_source));
  return draw_all(model);
}

void expect_binomial(const std::vector<double>& sample, double trials, double p) {
  const double mean = trials * p;
  std::vector<double> counts(static_cast<std::size_t>(std::min(trials, mean + 8 * std::sqrt(mean) + 12)) + 1);
  std::vector<double> probabilities(counts.size());
  for (const double value : sample) ++counts.at(static_cast<std::size_t>(value));
  for (std::size_t k = 0; k < counts.size(); ++k)
    probabilities[k] = binomial_probability(trials, p, static_cast<double>(k));
  expect_counts_fit(counts, probabilities);
}

std::vector<double> outdegrees(const Incoming& incoming, NeuronRange targets) {
  std::vector<double> degrees(incoming.size());
  for (const auto& list : std::span(incoming).subspan(targets.first, targets.size)) {
    for (const Drawn& each : list) ++degrees[each.source];
  }
  return degrees;
}

struct Case {
  Rule rule;
  bool multapses;
  std::uint32_t neurons;
  std::uint32_t indegree;
};

void PrintTo(const Case& each, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << "rule" << static_cast<int>(each.rule) << (each.multapses ? "_repeated_" : "_single_")
       << each.indegree;
}

class BySourceDegrees : public testing::TestWithParam<Case> {};

INSTANTIATE_TEST_SUITE_P(, BySourceDegrees,
                         testing::Values(Case{Rule::fixed_indegree, true, 9000, 30},
                                         Case{Rule::fixed_indegree, true, 700, 700},
                                         Case{Rule::fixed_indegree, false, 900, 450},
                                         Case{Rule::fixed_indegree, false, 9000, 1},
                                         Case{Rule::fixed_total_number, true, 9000, 30},
                                         Case{Rule::fixed_total_number, false, 900, 300},
                                         Case{Rule::pairwise_bernoulli, false, 9000, 20},
                                         Case{Rule::pairwise_bernoulli, false, 900, 400}));

TEST_P(BySourceDegrees, AreThoseOfTheRule) {
  const auto [rule, multapses, neurons, indegree] = GetParam();
  const std::uint64_t total = std::uint64_t{neurons} * indegree;
  const double pool = neurons - 1, p = indegree / pool;
  Projection projection =
      projection_of(rule, {0, neurons}, {0, neurons}, rule == Rule::fixed_indegree ? indegree : total);
  projection.probability = p;
  projection.allow_autapses = false;
  projection.allow_multapses = multapses;
  const Incoming incoming = draw_by_source(neurons, {projection});

  std::vector<double> in, distances(neurons - 1), repeats;
  for (SourceId target = 0; target < neurons; ++target) {
    in.push_back(static_cast<double>(incoming[target].size()));
    std::vector<SourceId> sources = sources_of(incoming[target]);
    std::ranges::sort(sources);
    ASSERT_FALSE(std::ranges::binary_search(sources, target));
    ASSERT_TRUE(multapses || std::ranges::adjacent_find(sources) == sources.end());
    for (const SourceId source : sources) ++distances[(source + neurons - target - 1) % neurons];
    for (SourceId source = 200; target < 200 && source < 700; ++source)
      repeats.push_back(static_cast<double>(std::ranges::upper_bound(sources, source) -
                                            std::ranges::lower_bound(sources, source)));
  }
  multapses ? expect_even_counts(distances) : expect_binomial(distances, neurons, p);
  if (multapses) expect_binomial(repeats, indegree, 1 / pool);

  // A total number without multapses gives hypergeometric degrees, whose variance is less by a part in 900.
  const double trials = multapses ? static_cast<double>(total) : pool;
  const std::vector<double> out = outdegrees(incoming, {0, neurons});
  expect_binomial(out, trials, indegree / trials);
  EXPECT_TRUE(rule == Rule::pairwise_bernoulli || count_of(incoming) == total);
  if (rule == Rule::fixed_indegree) {
    EXPECT_EQ(in, std::vector<double>(neurons, indegree));
  } else {
    expect_binomial(in, trials, indegree / trials);
    expect_uncorrelated(in, out);
  }
  // These tiles take their counts from one block.
  expect_uncorrelated(outdegrees(incoming, {0, 256}), outdegrees(incoming, {256, 256}));
}

TEST(BySourceValues, AreIndependentOfEachOtherAndOfThePair) {
  Projection projection = projection_of(Rule::fixed_indegree, {0, 4096}, {0, 4096}, 50);
  projection.weight = {.kind = Kind::normal, .std = 1, .min = 0};
  projection.delay_ms = {.kind = Kind::uniform, .min = 0.05, .max = 0.85};
  const Incoming incoming = draw_by_source(4096, {projection});
  std::vector<double> with_low_bits(4096), with_high_bits(4096), with_neighbour(4096);
  std::vector<std::uint32_t> last_of_source(4096, 64);
  for (SourceId target = 0; target < 4096; ++target) {
    for (const Drawn& each : incoming[target]) {
      const auto values = static_cast<std::uint32_t>(16 * normal_cdf(each.weight) - 8) * 8 + each.delay - 1;
      ++with_low_bits.at(values * 64 + each.source % 8 * 8 + target % 8);
      ++with_high_bits.at(values * 64 + each.source / 512 * 8 + target / 512);
      std::uint32_t& last = last_of_source[each.source];
      if (last < 64) ++with_neighbour[values * 64 + last];
      last = last < 64 ? 64 : values;
    }
  }
  for (const auto& counts : {with_low_bits, with_high_bits, with_neighbour}) expect_even_counts(counts);
}

TEST(BySourceValues, OfTwoProjectionsOntoOneTileAreIndependent) {
  Projection first = projection_of(Rule::fixed_indegree, {0, 5000}, {0, 128}, 100), second = first;
  second.targets.first = 128;
  first.draws = second.draws = Draws{.stream = 3};
  const Incoming incoming = draw_by_source(5000, {first, second});
  expect_uncorrelated(outdegrees(incoming, {0, 128}), outdegrees(incoming, {128, 128}));
}

TEST(BySourceValues, HaveTheirDistributions) {
  for (const Distribution& law :
       {Distribution{.kind = Kind::uniform, .min = 1.5, .max = 4.5},
        Distribution{.kind = Kind::normal, .mean = 9, .std = 1},
        Distribution{.kind = Kind::normal, .mean = 1, .std = 2, .min = 0.5, .max = 2},
        Distribution{.kind = Kind::lognormal, .mean = 1, .std = 0.5, .scale = 2},
        Distribution{.kind = Kind::lognormal, .mean = -1, .std = 2, .min = 0.3, .max = 20}}) {
    const auto below = [&](double x) {
      x = std::clamp(x / law.scale, law.min, law.max);
      if (law.kind == Kind::uniform) return x;
      return normal_cdf(((law.kind == Kind::lognormal ? std::log(x) : x) - law.mean) / law.std);
    };
    const auto cdf = [&](double x) { return (below(x) - below(0)) / (below(1e9) - below(0)); };
    Projection projection = projection_of(Rule::fixed_indegree, {0, 1000}, {0, 500}, 200);
    projection.weight = projection.delay_ms = law;
    std::vector<double> weights, delays, counts(1500), probabilities(1500);
    for (const auto& list : draw_by_source(1000, {projection})) {
      for (const Drawn& each : list)
        weights.push_back(each.weight), delays.push_back(each.delay), ++counts.at(each.delay);
    }
    for (Step steps = 1; steps < 1500; ++steps)
      probabilities[steps] = cdf(steps * 0.1 + 0.05) - cdf(steps * 0.1 - 0.05);
    expect_distributed_as(weights, cdf);
    expect_counts_fit(counts, probabilities);
    expect_uncorrelated(weights, delays);
  }
}

TEST(BySourceValues, AreClippedToTheirBounds) {
  Projection projection = projection_of(Rule::fixed_indegree, {0, 1000}, {0, 500}, 100);
  projection.weight = {.kind = Kind::normal, .std = 1, .min = -0.5, .max = 1, .scale = -2, .clips = true};
  std::vector<double> counts(3);
  for (const auto& list : draw_by_source(1000, {projection})) {
    for (const Drawn& each : list) ++counts[each.weight == 1 ? 0 : each.weight == -2 ? 2 : 1];
  }
  expect_counts_fit(counts, {normal_cdf(-0.5), normal_cdf(1) - normal_cdf(-0.5), normal_cdf(-1)});
}

TEST(BySourceValues, FollowTheNormalQuantilesClosely) {
  const ValueLaw normal({.kind = Kind::normal, .std = 1}, 1, 0, {-9, 9});
  const ValueLaw lognormal({.kind = Kind::lognormal, .std = 1}, 1, 0, {0, 1e9});
  Column<std::uint32_t> words = {}, missed;
  Column<float> deviates, powers;
  for (int octave = 0; octave < 32; ++octave) {
    for (std::uint32_t i = 0; i < column_capacity; ++i)
      words[i] = (0x7fffffff - i * 0x100001) >> octave | i << 31;
    ASSERT_EQ(normal.try_words(column_capacity, words, deviates, missed), 0U);
    ASSERT_EQ(lognormal.try_words(column_capacity, words, powers, missed), 0U);
    for (std::uint32_t i = 0; i < column_capacity; ++i) {
      const double tail = ((words[i] & 0x7fffffff) + 0.5) * 0x1p-32,
                   z = i % 2 == 0 ? -deviates[i] : deviates[i];
      ASSERT_TRUE(normal_cdf(z - 3e-6) < tail && tail < normal_cdf(z + 3e-6)) << words[i];
      ASSERT_LT(std::abs(z), largest_deviate);
      ASSERT_NEAR(std::log(double{powers[i]}), deviates[i], 1e-6);
    }
  }
}

TEST(BySourceCounts, ArePoissonsToTheLastBit) {
  for (const double mean : {1e-6, 0.7, 25.0, 512.0}) {
    const CountTable table(mean);
    ASSERT_LT(table.largest(), 1024U);
    double tail = 1;
    for (std::uint32_t count = 0; count <= table.largest(); ++count) {
      tail -= std::exp(count * std::log(mean) - mean - std::lgamma(count + 1));
      ASSERT_NEAR(table.tail(count), tail * 0x1p32, 1.01);
      ASSERT_LE(table.count_of(table.tail(count)), count);
      ASSERT_TRUE(count == table.largest() || table.count_of(table.tail(count) - 1) > count);
    }
  }
}

}  // namespace
}  // namespace spikemux::sim
