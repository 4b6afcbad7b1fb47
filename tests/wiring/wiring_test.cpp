#include <fmt/os.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"
#include "simulator/model/edges/edge_file.hpp"
#include "simulator/model/time_grid.hpp"
#include "spikemux/errors.hpp"
#include "wiring/drawing.hpp"

namespace spikemux::sim {
namespace {

using Kind = Distribution::Kind;

/// Every rule with every pair of flags, within and between two populations, with few and many connections.
Model assorted_model() {
  const std::array<NeuronRange, 2> populations = {{{0, 61}, {61, 61}}};
  const std::array<Distribution, 4> values = {{Distribution::constant(1.45),
                                               {.kind = Kind::uniform, .min = 1.5, .max = 4},
                                               {.kind = Kind::normal, .mean = 1, .std = 1, .min = 0.5},
                                               {.kind = Kind::lognormal, .mean = 1, .std = 0.5, .min = 1}}};
  std::vector<Projection> projections;
  for (const Rule rule : {Rule::fixed_indegree, Rule::fixed_total_number, Rule::pairwise_bernoulli,
                          Rule::one_to_one, Rule::all_to_all, Rule::fixed_outdegree}) {
    for (std::uint32_t i = 0; i < 16; ++i) {
      const std::uint32_t indegree = i < 8 ? 3 : 47;
      Projection projection = projection_of(rule, populations[i / 4 % 2], populations[1],
                                            rule == Rule::fixed_total_number ? indegree * 61 : indegree);
      projection.probability = indegree / 61.0;
      projection.allow_autapses = i % 2 == 0;
      projection.allow_multapses = i / 2 % 2 == 0;
      projection.weight = values[mix(i) % 4];
      projection.delay_ms = values[i / 3 % 4];
      projection.type = static_cast<SynapseType>(projections.size() / 3);
      projections.push_back(projection);
    }
  }
  return model_of(122, projections);
}

TEST(Wiring, DoesNotDependOnTheLayout) {
  const Model model = assorted_model();
  const Incoming whole = draw_all(model);
  for (const std::uint32_t processes : {2, 7, 130}) EXPECT_EQ(draw_all(model, Detail::all, processes), whole);
}

TEST(Wiring, DoesNotDependOnTheDetail) {
  const Model model = assorted_model();
  Incoming expected = draw_all(model);
  for (const Detail detail : {Detail::sources_and_delays, Detail::sources}) {
    for (auto& connections : expected) {
      for (Drawn& drawn : connections)
        drawn = {drawn.type, drawn.source, 0, detail == Detail::sources ? 0 : drawn.delay};
    }
    EXPECT_EQ(draw_all(model, detail), expected);
  }
}

TEST(Wiring, DoesNotDependOnTheVectorWidth) {
  const Model model = assorted_model();
  const Incoming widest = draw_all(model);
  for_every_vector_target([&] { EXPECT_EQ(draw_all(model), widest); });
}

TEST(Wiring, RangesThatOverlapInPartKeepTheirBoundsAndHaveNoAutapses) {
  for (const Rule rule : {Rule::fixed_indegree, Rule::fixed_total_number, Rule::all_to_all}) {
    // All pairs that there are: targets 0 to 4 have 10 sources, and 5 to 9 have 9.
    Projection projection = projection_of(rule, {5, 10}, {0, 10}, rule == Rule::fixed_indegree ? 9 : 95);
    projection.allow_autapses = false;
    projection.allow_multapses = false;
    const Incoming incoming = draw_all(model_of(15, {projection}));
    for (SourceId target = 0; target < 10; ++target) {
      const std::vector<SourceId> sources = sources_of(incoming[target]);
      EXPECT_EQ(std::set(sources.begin(), sources.end()).size(),
                rule == Rule::fixed_indegree || target >= 5 ? 9U : 10U);
      EXPECT_THAT(sources,
                  testing::Each(testing::AllOf(testing::Ge(5U), testing::Lt(15U), testing::Ne(target))));
    }
  }
}

TEST(Wiring, DependsOnTheSeedAndTheProjection) {
  const Projection projection = projection_of(Rule::fixed_indegree, {0, 1000}, {0, 1}, 8);
  Model model = model_of(1, {projection, projection});
  const std::vector<SourceId> sources = sources_of(draw_all(model)[0]);
  EXPECT_FALSE(std::equal(sources.begin(), sources.begin() + 8, sources.begin() + 8));
  ++model.seed;
  EXPECT_NE(sources_of(draw_all(model)[0]), sources);
}

TEST(Wiring, GivesATargetsConnectionsInFileOrder) {
  for (const auto& connections : draw_all(assorted_model())) {
    EXPECT_TRUE(std::is_sorted(connections.begin(), connections.end(),
                               [](const Drawn& a, const Drawn& b) { return a.type < b.type; }));
  }
}

TEST(Wiring, ServesSeveralThreadsAtOnce) {
  const Model model = assorted_model();
  const Wiring wiring(model, [](SourceId) { return true; });
  Incoming incoming(model.neurons());
  {
    std::vector<std::jthread> threads;
    for (SourceId first = 0; first < 4; ++first) {
      threads.emplace_back([&, first] {
        for (SourceId target = first; target < incoming.size(); target += 4)
          draw_into(incoming, wiring, {&target, 1}, Detail::all);
      });
    }
  }
  EXPECT_EQ(incoming, draw_all(model));
}

TEST(Wiring, DrawsSourceWeightAndDelayIndependently) {
  Projection projection = projection_of(Rule::fixed_indegree, {0, 1000}, {0, 100}, 3000);
  projection.weight = {.kind = Kind::normal, .mean = 2, .std = 4, .min = 0};
  projection.delay_ms = {.kind = Kind::normal, .mean = 0.75, .std = 0.375, .min = 0.05};
  std::vector<double> sources, weights, delays, delay_counts(40), delay_probabilities = {0};
  for (const auto& connections : draw_all(model_of(100, {projection}))) {
    for (const Drawn& drawn : connections) {
      sources.push_back(drawn.source);
      weights.push_back(drawn.weight);
      delays.push_back(drawn.delay);
      delay_counts.at(drawn.delay) += 1;
    }
  }
  expect_distributed_as(weights, [](double w) { return 1 - normal_cdf((2 - w) / 4) / normal_cdf(0.5); });
  const auto at_least = [](int steps) { return normal_cdf((7.5 - (steps - 0.5)) / 3.75); };
  for (int steps = 1; steps < 40; ++steps)
    delay_probabilities.push_back((at_least(steps) - at_least(steps + 1)) / at_least(1));
  EXPECT_EQ(delay_counts[0], 0);
  expect_counts_fit(delay_counts, delay_probabilities);
  expect_uncorrelated(sources, weights);
  expect_uncorrelated(sources, delays);
  expect_uncorrelated(weights, delays);
}

TEST(Wiring, RoundsDelaysAsTheTimeGridDoes) {
  Projection projection = projection_of(Rule::one_to_one, {0, 1}, {0, 1});
  for_every_vector_target([&] {
    for (const double delay_ms : {0.05, 0.15, 0.25, 0.35, 1.44, 1.45, 1.4499, 6553.5}) {
      projection.delay_ms = Distribution::constant(delay_ms);
      EXPECT_EQ(draw_all(model_of(1, {projection}))[0][0].delay, delay_in_steps(delay_ms, 0.1));
    }
  });
}

TEST(Wiring, RefusesADrawnDelayPastTheLimit) {
  Projection projection = projection_of(Rule::all_to_all, {0, 30}, {0, 30});
  for (const double spread : {4.0, 400.0}) {
    projection.delay_ms = {.kind = Kind::lognormal, .mean = 1, .std = spread, .min = 1};
    for_every_vector_target([&] {
      EXPECT_THAT([&] { draw_all(model_of(30, {projection})); },
                  testing::ThrowsMessage<InputError>(testing::StartsWith("model.toml:7: a drawn delay")));
    });
  }
}

TEST(Wiring, BoundsHoldForWhatIsDrawn) {
  for (const Projection& projection : assorted_model().projections) {
    const Model model = model_of(122, {projection});
    const ProjectionBounds bounds = bounds_of(model, projection);
    const Incoming incoming = draw_all(model);
    const double slack =
        projection.rule == Rule::pairwise_bernoulli ? 5 * std::sqrt(bounds.expected_connections) : 0;
    EXPECT_NEAR(static_cast<double>(count_of(incoming)), bounds.expected_connections, slack);
    for (const auto& connections : incoming) {
      for (const Drawn& drawn : connections) {
        ASSERT_TRUE(bounds.min_delay <= drawn.delay && drawn.delay <= bounds.max_delay);
        ASSERT_LE(std::abs(drawn.weight), bounds.largest_weight);
      }
    }
  }
}

TEST(Wiring, GivesAnEdgeFilesRowsByTargetInTheFilesOrder) {
  Model model = model_of(20, {projection_of(Rule::from_file, {}, {})});
  Projection& projection = model.projections[0];
  projection.file.path = fmt::format("{}wiring-edges-{}.csv", testing::TempDir(), getpid());
  Incoming expected(20);
  auto file = fmt::output_file(projection.file.path.string());
  file.print("source,target,weight,delay\n");
  for (std::uint32_t row = 0; row < 9000; ++row) {
    const auto target = static_cast<SourceId>(3 + mix(row) % 6 * 2);
    expected[target].push_back({0, row % 20, static_cast<float>(row) - 4.5F, 10 + row % 7 * 10});
    file.print("{},{},{},{}\n", row % 20 + 1, target + 1, row - 4.5, 1 + row % 7);
  }
  file.close();
  survey_edges(model, projection);
  EXPECT_EQ(draw_all(model), expected);
  EXPECT_EQ(draw_all(model, Detail::all, 3), expected);
  EXPECT_EQ(bounds_of(model, projection).expected_connections, 9000);
  std::filesystem::remove(projection.file.path);
}

}  // namespace
}  // namespace spikemux::sim
