#include "simulator/model/vitals.hpp"

#include <algorithm>

#include "simulator/model/model.hpp"

namespace spikemux::sim {
namespace {

/// Each costs three numbers in every reading.
constexpr std::size_t most_groups = 2048;

NeuronRange cover(NeuronRange a, NeuronRange b) {
  const SourceId first = std::min(a.first, b.first);
  return {first, std::max(a.first + a.size, b.first + b.size) - first};
}

void absorb(WeightGroup& group, WeightGroup other) {
  group.sources = cover(group.sources, other.sources);
  group.targets = cover(group.targets, other.targets);
  if (group.projections.size() < other.projections.size()) group.projections.swap(other.projections);
  group.projections.insert(group.projections.end(), other.projections.begin(), other.projections.end());
}

template <class Joins>
void add(std::vector<WeightGroup>& groups, WeightGroup group, const Joins& joins) {
  const auto is_joined = [&](const WeightGroup& other) {
    return other.type == group.type && joins(group, other);
  };
  // The cover of two may reach a third.
  for (auto other = groups.end(); (other = std::ranges::find_if(groups, is_joined)) != groups.end();) {
    absorb(group, std::move(*other));
    groups.erase(other);
  }
  groups.push_back(std::move(group));
}

/// Gives up once there are more than `most`.
template <class Joins>
std::vector<WeightGroup> groups_by(const Model& model, std::size_t most, const Joins& joins) {
  std::vector<WeightGroup> groups;
  for (std::uint32_t at = 0; at < model.projections.size() && groups.size() <= most; ++at) {
    const Projection& each = model.projections[at];
    if (learns(model.synapse_types[each.type]) && each.sources.size > 0 && each.targets.size > 0)
      add(groups, {each.type, each.sources, each.targets, {at}}, joins);
  }
  return groups;
}

std::string name_of(const Model& model, NeuronRange neurons) {
  const Population& first = population_of(model, neurons.first);
  const Population& last = population_of(model, neurons.first + neurons.size - 1);
  return &first == &last ? first.name : first.name + ".." + last.name;
}

}  // namespace

std::vector<WeightGroup> weight_groups(const Model& model) {
  std::vector<WeightGroup> groups = groups_by(model, most_groups, [](const auto& a, const auto& b) {
    return overlap(a.sources, b.sources) > 0 && overlap(a.targets, b.targets) > 0;
  });
  if (groups.size() > most_groups)
    groups = groups_by(model, SIZE_MAX, [](const auto&, const auto&) { return true; });
  for (WeightGroup& group : groups) std::ranges::sort(group.projections);
  std::ranges::sort(groups, {}, [](const WeightGroup& group) { return group.projections.front(); });
  return groups;
}

VitalsLegend legend_of(const Model& model) {
  VitalsLegend legend;
  legend.step_ms = model.step_ms;
  for (const Population& population : model.populations) legend.populations.push_back(population.name);
  for (WeightGroup& group : weight_groups(model)) {
    legend.groups.push_back({model.synapse_types[group.type].name, name_of(model, group.sources),
                             name_of(model, group.targets), std::move(group.projections)});
  }
  return legend;
}

}  // namespace spikemux::sim
