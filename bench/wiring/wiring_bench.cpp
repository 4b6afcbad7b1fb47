// The time to draw one connection on one core, by rule, in-degree and detail. Obeys SPIKEMUX_VECTORS.
#include <benchmark/benchmark.h>

#include "simulator/model/members.hpp"
#include "simulator/model/values/expression_parser.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

using Kind = Distribution::Kind;

struct Case {
  const char* name;
  Rule rule;
  std::uint32_t indegree;
  bool multapses = true;
  bool normal_delays = false;
  std::uint32_t populations = 1;  ///< Each gets projections from up to 20 of them.
  const char* weight = nullptr;   ///< An expression in place of the normal distribution ...
  const char* delay = nullptr;    ///< ... and of the uniform one.
  std::uint32_t source_runs = 0;  ///< If not 0, the sources have a gap after each of so many runs.
};

constexpr std::uint32_t neurons = 64'000;
constexpr std::uint32_t worker_stride = 128;

Distribution distribution_of(const char* text) {
  const auto expression = parse_expression(text);
  const ValueRange range = expression->whole().values.range();
  return {.kind = Kind::expression, .min = range.low, .max = range.high, .expression = expression};
}

std::shared_ptr<const ProjectionEnds> ends_with_gaps(std::uint32_t source_runs) {
  Members sources;
  for (SourceId first = 0; first < neurons; first += neurons / source_runs)
    sources.append({first, neurons / source_runs - 1});
  return std::make_shared<const ProjectionEnds>(sources, Members({0, neurons}), false);
}

Model model_of(const Case& what) {
  Model model;
  const std::uint32_t size = neurons / what.populations;
  for (std::uint32_t target = 0; target < what.populations; ++target) {
    for (std::uint32_t source = 0; source < std::min(what.populations, 20U); ++source) {
      Projection& projection = model.projections.emplace_back();
      projection.stream = model.projections.size() - 1;
      projection.rule = what.rule;
      projection.sources = {source * size, size};
      projection.targets = {target * size, size};
      projection.count =
          what.rule == Rule::fixed_total_number ? std::uint64_t{what.indegree} * size : what.indegree;
      projection.probability = static_cast<double>(what.indegree) / size;
      projection.allow_autapses = false;
      projection.allow_multapses = what.multapses;
      projection.weight = {.kind = Kind::normal, .mean = 87.8, .std = 8.78, .min = 0};
      projection.delay_ms = what.normal_delays
                                ? Distribution{.kind = Kind::normal, .mean = 1.5, .std = 0.75, .min = 0.05}
                                : Distribution{.kind = Kind::uniform, .min = 1.5, .max = 4.5};
      if (what.weight != nullptr) projection.weight = distribution_of(what.weight);
      if (what.delay != nullptr) projection.delay_ms = distribution_of(what.delay);
      if (what.source_runs > 0) projection.gaps = ends_with_gaps(what.source_runs);
    }
  }
  return model;
}

void draw_one_workers_share(benchmark::State& state, const Case& what, Detail detail) {
  const Model model = model_of(what);
  const Wiring wiring(model, [](SourceId) { return true; });
  std::vector<SourceId> targets;
  for (SourceId neuron = 0; neuron < neurons; neuron += worker_stride) targets.push_back(neuron);
  std::size_t connections = 0;
  while (state.KeepRunning()) {
    wiring.draw(targets, detail, [&](const ConnectionBatch& batch) { connections += batch.sources.size(); });
  }
  state.counters["per_connection"] = {static_cast<double>(connections),
                                      benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

void register_cases() {
  const std::vector<Case> cases = {
      {"indegree_11000", Rule::fixed_indegree, 11'000},
      {"indegree_11000_normal_delays", Rule::fixed_indegree, 11'000, true, true},
      {"indegree_11000_no_multapses", Rule::fixed_indegree, 11'000, false},
      {"same_as_expressions", Rule::fixed_indegree, 11'000, true, false, 1, "redraw(normal(87.8, 8.78), 0)",
       "uniform(1.5, 4.5)"},
      {"other_expressions", Rule::fixed_indegree, 11'000, true, false, 1,
       "conditional(uniform() < 0.8, lognormal(4, 0.5), -exponential(300))", "1.5 + lognormal(0, 0.3)"},
      {"sources_in_2_runs", Rule::fixed_indegree, 11'000, true, false, 1, nullptr, nullptr, 2},
      {"sources_in_1000_runs", Rule::fixed_indegree, 11'000, true, false, 1, nullptr, nullptr, 1000},
      {"outdegree_11000", Rule::fixed_outdegree, 11'000},
      {"outdegree_11000_no_multapses", Rule::fixed_outdegree, 11'000, false},
      {"outdegree_500_no_multapses", Rule::fixed_outdegree, 500, false},
      {"indegree_1", Rule::fixed_indegree, 1},
      {"indegree_14", Rule::fixed_indegree, 14},
      {"indegree_7_4000_projections", Rule::fixed_indegree, 7, true, false, 200},
      {"total_500", Rule::fixed_total_number, 500},
      {"total_500_no_multapses", Rule::fixed_total_number, 500, false},
      {"total_7", Rule::fixed_total_number, 7},
      {"total_7_4000_projections", Rule::fixed_total_number, 7, true, false, 200},
      {"bernoulli_6400", Rule::pairwise_bernoulli, 6400},
      {"bernoulli_7", Rule::pairwise_bernoulli, 7},
      {"all_to_all", Rule::all_to_all, 0}};
  for (const Case& what : cases) {
    const std::string name = what.name;
    benchmark::RegisterBenchmark((name + "/sources").c_str(), draw_one_workers_share, what, Detail::sources);
    benchmark::RegisterBenchmark((name + "/all").c_str(), draw_one_workers_share, what, Detail::all);
  }
}

}  // namespace
}  // namespace spikemux::sim

int main(int argc, char** argv) {
  spikemux::sim::use_vector_target_from_environment();
  spikemux::sim::register_cases();
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
