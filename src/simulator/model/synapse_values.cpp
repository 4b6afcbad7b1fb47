#include "simulator/model/synapse_values.hpp"

#include <fmt/format.h>

#include "simulator/synapses/individual.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {

ValueFinder::ValueFinder(const Model& model, const SynapseValues& section) : section_(section) {
  for (const Population& each : model.populations) {
    if (!section.port && overlap(each.neurons, section.choice.targets.range) > 0)
      ports_ = std::max<std::size_t>(ports_, each.ports);
  }
  seen_.resize(section.listed.size() * ports_);
}

std::optional<std::size_t> ValueFinder::row_of(SourceId source, SourceId target, Port port) {
  const std::vector<SynapseValues::Listed>& listed = section_.listed;
  if (port != section_.port.value_or(port)) return {};
  if (listed.empty()) return 0;
  const auto first = std::ranges::lower_bound(listed, SynapseValues::Listed{source, target});
  if (first == listed.end() || first->source != source || first->target != target) return {};
  std::uint32_t& seen = seen_[(first - listed.begin()) * ports_ + (section_.port ? 0 : port)];
  const SynapseValues::Listed own = {source, target, seen++};
  const auto found = *first < own ? std::lower_bound(first, listed.end(), own) : first;
  if (found == listed.end() || *found != own) return {};
  return found - listed.begin();
}

void note_synapse_values(Model& model) {
  for (SynapseTypeSpec& type : model.synapse_types) {
    for (IndividualParameter& each : type.individual) each.largest = parameter_at(type.model, each.position);
  }
  for (const auto& section : model.synapse_values) {
    SynapseTypeSpec& type = model.synapse_types[section->choice.type];
    for (const SynapseValues::Column& column : section->columns) {
      const auto own = std::ranges::find(type.individual, column.position, &IndividualParameter::position);
      if (own == type.individual.end()) {
        throw InputError(
            fmt::format("{} must keep all parameters of its synapse_values as individual ones", type.name));
      }
      if (own->name == "Wmax" && (column.largest < 0) != (own->largest < 0))
        throw InputError(fmt::format("the Wmax of all synapses of {} must have one sign", type.name));
      if (std::abs(column.largest) > std::abs(own->largest)) own->largest = column.largest;
    }
  }
}

std::string obstacle_to_individual(const Model& before, const Model& now, SynapseType type) {
  for (const IndividualParameter& each : before.synapse_types[type].individual) {
    if (each.shapes_trace && find_individual(now.synapse_types[type], each.name) == nullptr)
      return fmt::format("must keep {} individual, since its synapses have traces of their own", each.name);
  }
  const auto initial_values_in = [&](const Model& model) {
    std::vector<Digest> digests;
    for (const auto& section : model.synapse_values) {
      if (section->choice.type == type && section->has_initial_values) digests.push_back(section->digest);
    }
    return digests;
  };
  if (initial_values_in(before) != initial_values_in(now))
    return "must keep the synapse_values that have initial values";
  return {};
}

}  // namespace spikemux::sim
