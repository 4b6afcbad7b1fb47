// Connections by masks and kernels: NEST's where nothing is drawn, and otherwise with the right distribution.
#include <fmt/format.h>

#include "model/loading.hpp"
#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"
#include "simulator/model/projection_space.hpp"
#include "wiring/drawing.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;

const std::string torus = "x = 'uniform(-1, 1)', y = 'uniform(-1, 1)', extent = [2, 2], edge_wrap = true";
const std::string cube = "x = 'uniform()', y = 'uniform()', z = 'uniform()', edge_wrap = true";
const std::string cloud = "x = 'normal(5, 0.3)', y = 'exponential(0.2)'";

/// One population that is connected to itself.
Model sheet(int size, const std::string& positions, const std::string& keys) {
  return parse_model(fmt::format("simulation = {{ duration_ms = 1, seed = 7 }}\n"
                                 "[[population]]\nname = 'A'\nsize = {}\nmodel = 'parrot_neuron'\n"
                                 "positions = {{ {} }}\n[[projection]]\nsource = 'A'\ntarget = 'A'\n{}",
                                 size, positions, keys),
                     "m.toml", {});
}

/// From the source to the target, the short way round.
Point offset_of(const Model& model, SourceId source, SourceId target) {
  const Layer& layer = *model.populations[0].layer;
  Point offset = {};
  for (std::size_t axis = 0; axis < layer.points.axes(); ++axis) {
    const double straight = layer.points.at(target, axis) - layer.points.at(source, axis);
    const bool wraps = layer.edge_wrap && std::abs(straight) > layer.extent[axis] / 2;
    offset.at(axis) = straight - (wraps ? std::copysign(layer.extent[axis], straight) : 0);
  }
  return offset;
}

double length(const Point& d) { return std::sqrt(d[0] * d[0] + d[1] * d[1] + d[2] * d[2]); }

TEST(Space, MakesTheConnectionsOfNest) {
  std::ifstream cases(SPIKEMUX_SPACE_CASES);
  ModelOverrides delay;
  delay.assignments = {
      "projection.0.delay=30 + distance / 0.4 + 3 * distance_y + 7 * source_x + 5 * target_y"};
  int number = 0;
  std::string populations, projection;
  for (std::int64_t count = 0, checksum = 0; cases >> count >> checksum >> std::ws; ++number) {
    std::getline(std::getline(cases, populations), projection);
    const std::string text = fmt::format("simulation = {{ duration_ms = 1, from_script = true }}\n{}\n{}",
                                         populations, projection);
    if (count < 0) {
      EXPECT_THAT(refusal_of([&] { parse_model(text, "m.toml", delay); }), HasSubstr("mask")) << text;
      continue;
    }
    const Incoming incoming = draw_all(parse_model(text, "m.toml", delay));
    std::int64_t sum = 0;
    for (SourceId target = 0; target < incoming.size(); ++target) {
      for (const Drawn& each : incoming[target])
        sum += ((each.source + 1) * 1000LL + target + 1) * each.delay;
    }
    EXPECT_EQ(count_of(incoming), static_cast<std::size_t>(count)) << text;
    EXPECT_EQ(sum, checksum) << text;
    if (projection.find("allow_oversized_mask=true") != std::string::npos) continue;
    ModelOverrides as_file = delay;
    as_file.assignments.emplace_back("simulation.from_script=false");
    EXPECT_EQ(draw_all(parse_model(text, "m.toml", as_file)), incoming) << text;
  }
  EXPECT_EQ(number, 200);
}

/// With p = 1, the sources of each target, ascending.
std::vector<std::vector<SourceId>> sources_within(const Model& model) {
  std::vector<std::vector<SourceId>> all;
  for (const auto& incoming : draw_all(model)) std::ranges::sort(all.emplace_back(sources_of(incoming)));
  return all;
}

TEST(Space, AnOversizedMaskMissesNoNeuron) {
  using Holds = bool (*)(double x, double y);
  const std::pair<const char*, Holds> masks[] = {
      {"circular.radius = 0.62", [](double x, double y) { return std::hypot(x, y) <= 0.62; }},
      {"circular.radius = 10", [](double, double) { return true; }},
      {"circular.radius = 0.62, anchor = [1.3, 0.2]",
       [](double x, double y) { return std::hypot(x - 1.3, y - 0.2) <= 0.62; }},
      {"doughnut = { inner_radius = 2.1, outer_radius = 2.15 }",
       [](double x, double y) { return std::hypot(x, y) > 2.1 && std::hypot(x, y) <= 2.15; }},
      {"elliptical = { major_axis = 5, minor_axis = 0.5 }",
       [](double x, double y) { return std::hypot(x / 2.5, y / 0.25) <= 1; }},
      {"rectangular = { lower_left = [-2, -0.05], upper_right = [2, 0.05], azimuth_angle = 30 }",
       [](double x, double y) {
         const double cos = std::sqrt(0.75);
         return std::abs(x * cos + y / 2) <= 2 && std::abs(y * cos - x / 2) <= 0.05;
       }}};
  for (const auto& [mask, holds] : masks) {
    const Model model =
        sheet(120, "x = 'uniform(-0.5, 0.5)', y = 'uniform(-0.5, 0.5)', extent = [1, 1], edge_wrap = true",
              fmt::format("rule = 'pairwise_bernoulli'\nallow_oversized_mask = true\nallow_multapses = "
                          "false\nmask = {{ {} }}",
                          mask));
    const auto found = sources_within(model);
    for (SourceId target = 0; target < found.size(); ++target) {
      std::vector<SourceId> wanted;
      for (SourceId source = 0; source < found.size(); ++source) {
        const Point d = offset_of(model, source, target);
        bool is_held = false;
        for (int x = -3; x <= 3; ++x) {
          for (int y = -3; y <= 3; ++y) is_held = is_held || holds(d[0] + x, d[1] + y);
        }
        if (is_held) wanted.push_back(source);
      }
      ASSERT_EQ(found[target], wanted) << mask;
    }
  }
}

TEST(Space, AMaskReachesAsFarOnANarrowRing) {
  const Model model =
      sheet(100, "shape = [100, 1], extent = [100, 1], edge_wrap = true",
            "rule = 'pairwise_bernoulli'\nallow_oversized_mask = true\nmask.circular.radius = 10.5");
  for (const auto& sources : sources_within(model))
    ASSERT_EQ(std::set(sources.begin(), sources.end()).size(), 21U);
}

TEST(Space, AMaskAsWideAsTheExtentMakesNoForbiddenMultapses) {
  for (const char* rule : {"'fixed_indegree'\nindegree = 30", "'fixed_outdegree'\noutdegree = 30",
                           "'pairwise_bernoulli'\np = 0.5"}) {
    for (const char* mask :
         {"circular.radius = 0.5", "rectangular = { lower_left = [-0.5, -0.5], upper_right = [0.5, 0.5] }"}) {
      const Model model = sheet(64, "shape = [8, 8], edge_wrap = true",
                                fmt::format("rule = {}\nallow_multapses = false\nmask.{}", rule, mask));
      EXPECT_GT(count_of(draw_all(model)), 1300U);
      for (const auto& sources : sources_within(model))
        ASSERT_EQ(std::ranges::adjacent_find(sources), sources.end()) << rule << mask;
    }
  }
}

struct Profile {
  std::string positions;
  std::string mask;
  std::string kernel;
  double (*value)(const Point& offset);  ///< Its mean, and 0 outside the mask.
};

const Profile profiles[] = {
    {torus, "mask.circular.radius = 0.6", "0.9 * exp(-distance / 0.1)",
     [](const Point& d) { return length(d) <= 0.6 ? 0.9 * std::exp(-length(d) / 0.1) : 0; }},
    // Most cells are far, and yet they have a tenth of the connections.
    {torus, "", "0.0005 + 0.5 * exp(-distance ** 2 / 0.01)",
     [](const Point& d) { return 0.0005 + 0.5 * std::exp(-length(d) * length(d) / 0.01); }},
    {cube, "mask.spherical.radius = 0.3", "uniform() ** 4 * (0.5 + displacement_z)",
     [](const Point& d) { return length(d) <= 0.3 ? 0.2 * (0.5 + d[2]) : 0; }},
    {cloud, "mask.doughnut = { inner_radius = 0.1, outer_radius = 1.5 }", "0.02",
     [](const Point& d) { return length(d) > 0.1 && length(d) <= 1.5 ? 0.02 : 0; }},
    {"shape = [50, 30], extent = [3, 1]", "", "0.4 - distance_x - 3 * distance_y",
     [](const Point& d) { return std::max(0.0, 0.4 - std::abs(d[0]) - 3 * std::abs(d[1])); }}};

constexpr int profile_size = 1500;
constexpr int degree = 12;
const std::string rules[] = {
    "rule = 'pairwise_bernoulli'\np", "rule = 'pairwise_poisson'\npairwise_avg_num_conns",
    "rule = 'fixed_indegree'\nindegree = 12\np", "rule = 'fixed_outdegree'\noutdegree = 12\np"};

Model model_of(const Profile& profile, const std::string& rule, const std::string& more = "") {
  return sheet(
      profile_size, profile.positions,
      fmt::format("{} = '{}'\n{}\nallow_autapses = false\n{}", rule, profile.kernel, profile.mask, more));
}

/// By distance and direction.
std::size_t class_of(const Point& d) {
  return std::min<std::size_t>(static_cast<std::size_t>(length(d) * 37), 49) * 8 + (d[0] > 0 ? 4 : 0) +
         (d[1] > 0 ? 2 : 0) + (d[2] > 0 ? 1 : 0);
}
constexpr std::size_t classes = 400;

/// The mean number of connections in each class, from all pairs.
std::vector<double> expected_counts(const Model& model, const Profile& profile) {
  const Rule rule = model.projections[0].rule;
  std::vector<double> counts(classes);
  for (SourceId seeker = 0; seeker < profile_size; ++seeker) {
    std::vector<double> own(classes);
    for (SourceId other = 0; other < profile_size; ++other) {
      const Point d =
          rule == Rule::fixed_outdegree ? offset_of(model, seeker, other) : offset_of(model, other, seeker);
      if (other != seeker) own[class_of(d)] += profile.value(d);
    }
    const double scale = model.projections[0].count > 0 ? degree / std::reduce(own.begin(), own.end()) : 1;
    for (std::size_t i = 0; i < classes; ++i) counts[i] += own[i] * scale;
  }
  return counts;
}

TEST(Space, EveryRuleFollowsItsKernel) {
  for (const Profile& profile : profiles) {
    for (const std::string& rule : rules) {
      SCOPED_TRACE(rule + " = " + profile.kernel);
      const Model model = model_of(profile, rule);
      const Incoming incoming = draw_all(model);
      std::vector<double> expected = expected_counts(model, profile), counts(classes);
      std::vector<int> indegrees(profile_size), outdegrees(profile_size);
      for (SourceId target = 0; target < profile_size; ++target) {
        std::set<SourceId> seen;
        for (const SourceId source : sources_of(incoming[target])) {
          const Point offset = offset_of(model, source, target);
          ASSERT_TRUE(source != target && profile.value(offset) > 0);
          ASSERT_TRUE(seen.insert(source).second || rule != rules[0]);
          ++counts[class_of(offset)], ++indegrees[target], ++outdegrees[source];
        }
      }
      EXPECT_EQ(std::ranges::count(indegrees, degree) == profile_size, rule == rules[2]);
      EXPECT_EQ(std::ranges::count(outdegrees, degree) == profile_size, rule == rules[3]);
      const double total = std::reduce(expected.begin(), expected.end());
      EXPECT_NEAR(static_cast<double>(count_of(incoming)), total, 4.4 * std::sqrt(total));
      EXPECT_NEAR(bounds_of(model, model.projections[0]).expected_connections, total, 0.1 * total);
      for (double& each : expected) each /= total;
      expect_counts_fit(counts, expected);
    }
  }
}

// With so few candidates, most targets end by listing them.
TEST(Space, WithoutMultapsesEachFurtherSourceIsChosenAmongTheRest) {
  const Model model = parse_model(R"(
    simulation.duration_ms = 1
    population = [{ name = "S", size = 4, model = "parrot_neuron", positions = { x = [1, 2, 3, 10], y = 0 } },
                  { name = "T", size = 20000, model = "parrot_neuron", positions = { x = 0, y = 0 } }]
    [[projection]]
    source = "S"
    target = "T"
    rule = "fixed_indegree"
    indegree = 3
    p = "distance"
    allow_multapses = false)",
                                  "m.toml", {});
  const Incoming incoming = draw_all(model);
  std::map<std::vector<SourceId>, double> seen;
  for (SourceId target = 4; target < incoming.size(); ++target) ++seen[sources_of(incoming[target])];
  ASSERT_EQ(seen.size(), 24U);
  const double chances[] = {1, 2, 3, 10};
  std::vector<double> counts, probabilities;
  for (const auto& [sources, count] : seen) {
    double probability = 1, rest = 16;
    for (const SourceId source : sources)
      probability *= chances[source] / std::exchange(rest, rest - chances[source]);
    counts.push_back(count);
    probabilities.push_back(probability);
  }
  expect_counts_fit(counts, probabilities);
}

TEST(Space, APairHasAPoissonCountAndOneValueOfARandomKernel) {
  const Model model = parse_model(R"toml(
    simulation.duration_ms = 1
    population = [{ name = "A", size = 150, model = "parrot_neuron" }]
    [[projection]]
    source = "A"
    target = "A"
    rule = "pairwise_poisson"
    pairwise_avg_num_conns = "3 * uniform_int(2)")toml",
                                  "m.toml", {});
  std::vector<double> counts(20), probabilities(20);
  for (const std::vector<Drawn>& connections : draw_all(model)) {
    for (SourceId source = 0; source < 150; ++source)
      ++counts.at(std::ranges::count(connections, source, &Drawn::source));
  }
  for (int k = 0; k < 20; ++k)
    probabilities[k] = (std::pow(3, k) * std::exp(-3) / std::tgamma(k + 1) + (k == 0 ? 1 : 0)) / 2;
  expect_counts_fit(counts, probabilities);
}

const std::string spatial_values =
    "weight = 'normal(source_x, distance) - displacement_y'\ndelay = '0.5 + distance / 0.3'";

TEST(Space, NoLayoutOrProcessorChangesAConnection) {
  for (const Profile& profile : std::span(profiles, 3)) {
    for (const std::string& rule : rules) {
      const Incoming expected = draw_all(model_of(profile, rule, spatial_values));
      for_every_vector_target(
          [&] { EXPECT_EQ(draw_all(model_of(profile, rule, spatial_values), Detail::all, 3), expected); });
    }
  }
}

// Stored runs draw their connections again, so no tuning of cells or bounds may change these.
TEST(Space, ConnectionsStayThoseOfStoredRuns) {
  Digest digest = 0;
  for (const Profile& profile : profiles) {
    for (const std::string& rule : rules) {
      const Model model = model_of(profile, rule, spatial_values);
      const ProjectionBounds bounds = bounds_of(model, model.projections[0]);
      digest = mix(digest ^ model.digest);
      for (const std::vector<Drawn>& connections : draw_all(model)) {
        for (const Drawn& each : connections) {
          ASSERT_TRUE(each.delay >= bounds.min_delay && each.delay <= bounds.max_delay);
          ASSERT_TRUE(each.weight >= bounds.weights.low && each.weight <= bounds.weights.high);
          digest = mix(mix(digest + each.source) + each.delay) + std::bit_cast<std::uint32_t>(each.weight);
        }
      }
    }
  }
  EXPECT_EQ(digest, 5522247711457354950U);
}

TEST(Space, AFewTargetsGetTheirSourcesUnderFixedOutdegree) {
  const Model model =
      sheet(2500, "shape = [50, 50]", "rule = 'fixed_outdegree'\noutdegree = 40\nmask.circular.radius = 0.1");
  const std::vector<SourceId> few = {0, 1275};
  Incoming incoming(2500);
  draw_into(incoming, Wiring(model, [&](SourceId target) { return std::ranges::count(few, target) > 0; }),
            few, Detail::all);
  const Incoming all = draw_all(model);
  for (const SourceId target : few) EXPECT_EQ(incoming[target], all[target]);
  EXPECT_GT(count_of(incoming), 30U);
}

TEST(Space, TheMaskBoundsTheDelays) {
  const Model model = sheet(100, torus,
                            "rule = 'pairwise_bernoulli'\ndelay = '10 * distance'\n"
                            "mask.doughnut = { inner_radius = 0.2, outer_radius = 0.5 }");
  EXPECT_EQ(model.interval_steps, 20U);
  EXPECT_EQ(bounds_of(model, model.projections[0]).max_delay, 50U);
}

TEST(Space, ANeuronLooksAtFewOfTheCandidates) {
  const Model model = sheet(200'000, torus, "rule = 'pairwise_bernoulli'\np = '0.3 * exp(-distance / 0.03)'");
  Surroundings surroundings;
  surroundings.look_around(*search_of(model.projections[0]), 0);
  const double connections = 0.3 * 2 * 3.14 * 0.03 * 0.03 * 200'000 / 4;
  EXPECT_LT(surroundings.line_length(), 6 * connections);
  EXPECT_LT(static_cast<double>(surroundings.on_line().size()), 6 * connections);
  EXPECT_TRUE(surroundings.certain().empty());
}

TEST(Space, DistantClustersGetSmallCells) {
  const Model model =
      sheet(4000, "x = 'uniform() + 900 * uniform_int(2)', y = 'uniform() + 900 * uniform_int(2)'",
            "rule = 'pairwise_bernoulli'\nmask.circular.radius = 0.05");
  const Incoming incoming = draw_all(model);
  Surroundings surroundings;
  for (SourceId target = 0; target < 4000; target += 10) {
    std::vector<SourceId> expected;
    for (SourceId source = 0; source < 4000; ++source) {
      if (length(offset_of(model, source, target)) <= 0.05) expected.push_back(source);
    }
    EXPECT_THAT(sources_of(incoming[target]), testing::UnorderedElementsAreArray(expected));
    surroundings.look_around(*search_of(model.projections[0]), target);
    std::size_t candidates = 0;
    for (const Surroundings::Stretch& stretch : surroundings.certain()) candidates += stretch.count;
    EXPECT_LT(candidates, 50U);
  }
}

TEST(Space, TwinsMayStandAnywhere) {
  for (const std::string& rule : rules) {
    const auto pairs = [&](int before) {
      const Model model = parse_model(
          fmt::format("simulation.duration_ms = 1\npopulation = [\n"
                      "{{ name = 'S', size = 90, model = 'parrot_neuron', positions = {{ {0} }} }},\n"
                      "{{ name = 'other', size = {1}, model = 'parrot_neuron' }},\n"
                      "{{ name = 'T', size = 60, model = 'parrot_neuron', positions = {{ {0} }} }}]\n"
                      "[[projection]]\nsource = {{ first = 3, last = 90, step = 2 }}\ntarget = 'T'\n"
                      "draws = {{ stream = 5, first_id = {2} }}\n{3} = 'uniform() * exp(-distance)'",
                      torus, before, 91 + before, rule),
          "m.toml", {});
      const Incoming incoming = draw_all(model);
      return Incoming(incoming.end() - 60, incoming.end());
    };
    EXPECT_EQ(pairs(1), pairs(33));
    EXPECT_GT(count_of(pairs(1)), 400U);
    for (const std::vector<Drawn>& connections : pairs(1)) {
      for (const Drawn& each : connections) EXPECT_TRUE(each.source >= 2 && each.source % 2 == 0);
    }
  }
}

TEST(Space, TooFewCandidatesAreRefused) {
  const auto refusal = [](const std::string& keys) {
    return refusal_of([&] { draw_all(sheet(25, "shape = [5, 5]", "allow_autapses = false\n" + keys)); });
  };
  EXPECT_THAT(
      refusal("rule = 'fixed_indegree'\nindegree = 3\nallow_multapses = false\nmask.circular.radius = 0.25"),
      HasSubstr("m.toml:7: neuron 1 cannot have 3 connections, since the mask and p leave it 2 sources"));
  EXPECT_THAT(refusal("rule = 'fixed_outdegree'\noutdegree = 1\np = 'distance < 0.1'"),
              HasSubstr("leave it 0 targets"));
}

}  // namespace
}  // namespace spikemux::sim
