#include <gmock/gmock.h>

#include <map>
#include <set>

#include "numerics/statistics.hpp"
#include "simulator/wiring/outdegree.hpp"
#include "spikemux/errors.hpp"
#include "wiring/drawing.hpp"

namespace spikemux::sim {
namespace {

using testing::ElementsAre;

Projection recurrent(Rule rule, std::uint32_t size, std::uint64_t count, bool autapses, bool multapses) {
  Projection projection = projection_of(rule, {0, size}, {0, size}, count);
  projection.allow_autapses = autapses;
  projection.allow_multapses = multapses;
  return projection;
}

Incoming draw_one(const Projection& projection) {
  return draw_all(model_of(projection.targets.first + projection.targets.size, {projection}),
                  Detail::sources);
}

void expect_no_autapses(const Incoming& incoming) {
  for (SourceId target = 0; target < incoming.size(); ++target) {
    for (const Drawn& connection : incoming[target]) ASSERT_NE(connection.source, target);
  }
}

void expect_no_multapses(const Incoming& incoming) {
  for (const auto& connections : incoming) {
    const std::vector<SourceId> sources = sources_of(connections);
    ASSERT_EQ(std::set<SourceId>(sources.begin(), sources.end()).size(), sources.size());
  }
}

std::vector<double> outdegrees(const Incoming& incoming, NeuronRange sources) {
  std::vector<double> counts(sources.size);
  for (const auto& connections : incoming) {
    for (const Drawn& connection : connections) counts.at(connection.source - sources.first) += 1;
  }
  return counts;
}

void expect_binomial_indegrees(const Incoming& incoming, double trials, double p) {
  const auto classes = static_cast<std::size_t>(std::min(trials + 1, 2 * trials * p + 40));
  std::vector<double> counts(classes), probabilities;
  for (const auto& connections : incoming) counts.at(connections.size()) += 1;
  for (std::size_t i = 0; i < classes; ++i)
    probabilities.push_back(binomial_probability(trials, p, static_cast<double>(i)));
  expect_counts_fit(counts, probabilities);
}

TEST(OneToOne, PairsNeuronsInOrder) {
  Projection projection = projection_of(Rule::one_to_one, {0, 3}, {3, 3});
  projection.allow_autapses = false;
  const Incoming incoming = draw_one(projection);
  EXPECT_EQ(count_of(incoming), 3);
  for (SourceId i = 0; i < 3; ++i) EXPECT_THAT(sources_of(incoming[3 + i]), ElementsAre(i));
  EXPECT_EQ(count_of(draw_one(recurrent(Rule::one_to_one, 5, 0, true, true))), 5);
  EXPECT_EQ(count_of(draw_one(recurrent(Rule::one_to_one, 5, 0, false, true))), 0);
}

TEST(AllToAll, ConnectsEveryAllowedPairOnce) {
  EXPECT_THAT(sources_of(draw_one(recurrent(Rule::all_to_all, 4, 0, true, true))[2]),
              ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(sources_of(draw_one(recurrent(Rule::all_to_all, 4, 0, false, true))[2]), ElementsAre(0, 1, 3));
  Projection apart = projection_of(Rule::all_to_all, {2, 2500}, {0, 2});
  apart.allow_autapses = false;
  EXPECT_THAT(outdegrees(draw_one(apart), apart.sources), testing::Each(2));
}

TEST(FixedIndegree, DrawsSourcesEvenlyAndIndependently) {
  const Projection projection = projection_of(Rule::fixed_indegree, {20'000, 37}, {0, 20'000}, 13);
  const Incoming incoming = draw_one(projection);
  std::vector<double> successive(std::size_t{37} * 37);
  for (const auto& connections : incoming) {
    ASSERT_EQ(connections.size(), 13);
    for (std::size_t i = 0; i < 12; i += 2) {
      successive.at((connections[i].source - 20'000) * 37 + connections[i + 1].source - 20'000) += 1;
    }
  }
  expect_even_counts(outdegrees(incoming, projection.sources));
  expect_even_counts(successive);
}

TEST(FixedIndegree, IsUnbiasedAmongBillionsOfSources) {
  // Scaling 32 bits to this many would make every third source a third less likely.
  std::vector<double> by_remainder(3);
  for (const auto& connections :
       draw_one(projection_of(Rule::fixed_indegree, {0, 3U << 29}, {0, 10}, 10'000))) {
    for (const Drawn& connection : connections) by_remainder[connection.source % 3] += 1;
  }
  expect_even_counts(by_remainder);
}

TEST(FixedIndegree, WithoutAutapsesDrawsTheOthersEvenly) {
  const Incoming incoming = draw_one(recurrent(Rule::fixed_indegree, 9, 5000, false, true));
  expect_no_autapses(incoming);
  std::vector<double> counts = outdegrees({incoming[4]}, {0, 9});
  counts.erase(counts.begin() + 4);
  expect_even_counts(counts);
}

TEST(FixedIndegree, WithoutMultapsesMakesEverySubsetAsLikely) {
  Projection projection = projection_of(Rule::fixed_indegree, {0, 8}, {8, 30'000}, 3);
  projection.allow_multapses = false;
  std::map<std::set<SourceId>, double> subsets;
  for (const auto& connections : draw_one(projection)) {
    const std::vector<SourceId> sources = sources_of(connections);
    if (!sources.empty()) subsets[{sources.begin(), sources.end()}] += 1;
  }
  std::vector<double> counts;
  counts.reserve(subsets.size());
  for (const auto& subset : subsets) counts.push_back(subset.second);
  ASSERT_EQ(counts.size(), 56);
  expect_even_counts(counts);
}

TEST(FixedIndegree, WithoutMultapsesRepeatsNoSourceInDenseOrSparsePools) {
  const Incoming full = draw_one(recurrent(Rule::fixed_indegree, 1100, 1099, false, false));
  EXPECT_THAT(outdegrees(full, {0, 1100}), testing::Each(1099));
  expect_no_autapses(full);
  Projection sparse = projection_of(Rule::fixed_indegree, {0, 4'000'000}, {0, 40}, 4000);
  sparse.allow_multapses = false;
  expect_no_multapses(draw_one(sparse));
}

TEST(FixedIndegree, RefusesWhatThePoolCannotGive) {
  EXPECT_THROW(draw_one(recurrent(Rule::fixed_indegree, 5, 5, false, false)), InputError);
  EXPECT_THROW(draw_one(recurrent(Rule::fixed_indegree, 1, 1, false, true)), InputError);
}

TEST(FixedTotalNumber, GivesExactlyN) {
  for (const std::uint32_t size : {2, 3, 64, 257}) {
    const std::uint64_t pairs = std::uint64_t{size} * (size - 1);
    for (const std::uint64_t count : {std::uint64_t{0}, std::uint64_t{1}, pairs / 3, pairs - 1, pairs}) {
      EXPECT_EQ(count_of(draw_one(recurrent(Rule::fixed_total_number, size, 3 * count, true, true))),
                3 * count);
      const Incoming strict = draw_one(recurrent(Rule::fixed_total_number, size, count, false, false));
      EXPECT_EQ(count_of(strict), count);
      expect_no_autapses(strict);
      expect_no_multapses(strict);
    }
  }
}

TEST(FixedTotalNumber, MakesEveryPairAsLikely) {
  const Incoming incoming = draw_one(recurrent(Rule::fixed_total_number, 20'001, 500'000, true, true));
  expect_binomial_indegrees(incoming, 500'000, 1 / 20'001.0);
  expect_even_counts(outdegrees(incoming, {0, 20'001}));
  // Among many targets, the hypergeometric in-degree is close to this binomial one.
  Projection distinct = projection_of(Rule::fixed_total_number, {0, 30}, {0, 20'001}, 360'000);
  distinct.allow_multapses = false;
  expect_binomial_indegrees(draw_one(distinct), 30, 360'000 / (30 * 20'001.0));
}

TEST(PairwiseBernoulli, TriesEachPairOnce) {
  for (const auto& [sources, p] : {std::pair{40U, 0.02}, {40U, 0.9}, {3000U, 0.01}, {2100U, 0.5}}) {
    Projection projection =
        projection_of(Rule::pairwise_bernoulli, {9000, sources}, {0, sources * p > 500 ? 600U : 9000U});
    projection.probability = p;
    const Incoming incoming = draw_one(projection);
    expect_no_multapses(incoming);
    expect_binomial_indegrees(incoming, sources, p);
    const double mean = projection.targets.size * p;
    for (const double outdegree : outdegrees(incoming, projection.sources)) {
      ASSERT_NEAR(outdegree, mean, 5.5 * std::sqrt(mean * (1 - p)));
    }
  }
}

TEST(PairwiseBernoulli, HandlesTheEndsOfTheProbability) {
  Projection projection = recurrent(Rule::pairwise_bernoulli, 50, 0, false, true);
  for (const double p : {0.0, 5e-324, 1e-30, 1 - 1e-15, 1.0}) {
    projection.probability = p;
    const Incoming incoming = draw_one(projection);
    EXPECT_EQ(count_of(incoming), p < 0.5 ? 0 : 50 * 49) << p;
    expect_no_autapses(incoming);
  }
}

TEST(FixedOutdegree, IsExactWithBinomialIndegrees) {
  for (const bool autapses : {true, false}) {
    for (const bool multapses : {true, false}) {
      const Projection projection = recurrent(Rule::fixed_outdegree, 3001, 40, autapses, multapses);
      const Incoming incoming = draw_one(projection);
      EXPECT_THAT(outdegrees(incoming, projection.sources), testing::Each(40));
      if (!autapses) expect_no_autapses(incoming);
      if (!multapses) expect_no_multapses(incoming);
      const double trials = (autapses ? 3001 : 3000) * (multapses ? 40 : 1);
      expect_binomial_indegrees(incoming, trials, 40 / trials);
    }
  }
}

TEST(FixedOutdegree, KeepsOfASparseProjectionWhatItsTargetsWouldFind) {
  Projection projection = projection_of(Rule::fixed_outdegree, {0, 3000}, {500, 2000}, 3);
  projection.allow_autapses = projection.allow_multapses = false;
  const Model model = model_of(3000, {projection});
  const Incoming incoming = draw_all(model, Detail::sources, 3);
  EXPECT_THAT(outdegrees(incoming, projection.sources), testing::Each(3));
  OutdegreeTable table(model, projection, [](SourceId) { return true; });
  ASSERT_EQ(table.kept.size(), 9000);
  table.first_kept.clear();
  OutdegreeSources asking(model, projection, table);
  for (SourceId target = 500; target < 2500; ++target) {
    const std::span<const SourceId> found = asking.of(target);
    ASSERT_EQ(sources_of(incoming[target]), std::vector(found.begin(), found.end()));
  }
}

/// Sources 0 and 1 are no targets, and 2 and 3 are among the five.
TEST(FixedOutdegree, MakesAllChoicesOfTwoSourcesEquallyLikely) {
  for (const bool multapses : {true, false}) {
    Projection projection = projection_of(Rule::fixed_outdegree, {0, 4}, {2, 5}, 2);
    projection.allow_autapses = false;
    projection.allow_multapses = multapses;
    Model model = model_of(7, {projection});
    using Choice = std::vector<SourceId>;
    std::array<std::map<std::pair<Choice, Choice>, double>, 3> seen;
    for (model.seed = 0; model.seed < 8000; ++model.seed) {
      const Incoming incoming = draw_all(model, Detail::sources);
      std::array<Choice, 4> choices;
      for (SourceId target = 0; target < incoming.size(); ++target) {
        for (const Drawn& each : incoming[target]) choices.at(each.source).push_back(target);
      }
      for (std::size_t source = 0; source < 3; ++source)
        ++seen[source][{choices[source], choices[source + 1]}];
    }
    const auto chance = [&](std::size_t source, const Choice& choice) {
      const double pool = source < 2 ? 5 : 4;
      return (choice.at(0) == choice.at(1) ? 1 : 2) / (pool * (multapses ? pool : pool - 1));
    };
    for (std::size_t source = 0; source < 3; ++source) {
      std::vector<double> counts, chances;
      for (const auto& [choices, count] : seen[source]) {
        counts.push_back(count);
        chances.push_back(chance(source, choices.first) * chance(source + 1, choices.second));
      }
      EXPECT_NEAR(std::accumulate(chances.begin(), chances.end(), 0.0), 1, 1e-9);
      expect_counts_fit(counts, chances);
    }
  }
}

TEST(FixedOutdegree, ReachesEverySourceOfMoreConnectionsThan32BitsCount) {
  const Model model = model_of(4'000'000, {recurrent(Rule::fixed_outdegree, 4'000'000, 11'000, true, true)});
  std::vector<double> counts(100);
  Wiring(model, {}).draw(std::vector<SourceId>{0, 1, 3'999'999}, Detail::sources,
                         [&](const ConnectionBatch& batch) {
                           for (const SourceId source : batch.sources) ++counts.at(source / 40'000);
                         });
  EXPECT_NEAR(std::accumulate(counts.begin(), counts.end(), 0.0), 33'000, 800);
  expect_even_counts(counts);
}

}  // namespace
}  // namespace spikemux::sim
