#include "launch/rehearsal/rank_inputs.hpp"

#include <map>

#include "simulator/wiring/wiring.hpp"

namespace spikemux::launch {
namespace {

/// In static deliveries: one that learns, and a neuron's step.
constexpr double learning_work = 2;
constexpr double step_work = 1;
/// Loads that differ by less are equal, as far as the rates are known.
constexpr double equal_within = 0.002;

double mean_rate_hz_of(sim::NeuronRange neurons, const sim::Model& model, const Activity& activity) {
  double sum = 0;
  const std::size_t last = sim::find_population(model.populations, neurons.first + neurons.size - 1);
  for (std::size_t i = sim::find_population(model.populations, neurons.first); i <= last; ++i)
    sum += activity[i].rate_hz * overlap(model.populations[i].neurons, neurons);
  return sum / neurons.size;
}

}  // namespace

RankInputs::RankInputs(const sim::Model& model, Placement placement)
    : model_(model), placement_(std::move(placement)) {
  std::map<std::pair<SourceId, std::uint32_t>, std::vector<const sim::Projection*>> by_targets;
  for (const sim::Projection& projection : model.projections) {
    if (sim::bounds_of(model, projection).expected_connections > 0)
      by_targets[{projection.targets.first, projection.targets.size}].push_back(&projection);
  }
  for (auto& [targets, projections] : by_targets)
    inputs_.push_back({{targets.first, targets.second}, std::move(projections)});
}

SourceRange RankInputs::indices_in(sim::NeuronRange neurons, Rank rank) const {
  return {placement_.count_below(rank, neurons.first),
          placement_.count_below(rank, neurons.first + neurons.size)};
}

std::vector<SourceRange> RankInputs::sources_of(Rank rank) const {
  std::vector<SourceRange> sources;
  for (const Input& input : inputs_) {
    const SourceRange own = indices_in(input.targets, rank);
    if (own.first == own.end) continue;
    for (const sim::Projection* projection : input.projections)
      sources.push_back({projection->sources.first, projection->sources.first + projection->sources.size});
  }
  return sources;
}

Rank RankInputs::most_loaded(const Activity& activity) const {
  std::vector<double> loads(placement_.processes());  // in a second of model time
  for (Rank rank = 0; rank < loads.size(); ++rank)
    loads[rank] = placement_.count_on(rank) * step_work * 1000 / model_.step_ms;
  for (const Input& input : inputs_) {
    double work = 0;
    for (const sim::Projection* projection : input.projections) {
      work += sim::bounds_of(model_, *projection).expected_connections *
              mean_rate_hz_of(projection->sources, model_, activity) *
              (sim::learns(model_.synapse_types[projection->type]) ? learning_work : 1);
    }
    for (Rank rank = 0; rank < loads.size(); ++rank) {
      const SourceRange own = indices_in(input.targets, rank);
      loads[rank] += work * (own.end - own.first) / input.targets.size;
    }
  }
  const double enough = (1 - equal_within) * std::ranges::max(loads);
  return static_cast<Rank>(std::ranges::find_if(loads, [&](double load) { return load >= enough; }) -
                           loads.begin());
}

}  // namespace spikemux::launch
