// Synapse types whose synapses may differ in some parameters. journal/individual-synapses.md has the design.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "simulator/synapses/list.hpp"

namespace spikemux::sim {

inline bool is_individual(const SynapseTypeSpec& type) { return !type.individual.empty(); }

/// Null unless the type's synapses may differ in that parameter.
inline const IndividualParameter* find_individual(const SynapseTypeSpec& type, std::string_view name) {
  const auto found = std::ranges::find(type.individual, name, &IndividualParameter::name);
  return found == type.individual.end() ? nullptr : &*found;
}

/// Whether some of its synapses may have a SourceTrace of their own, in place of their source's.
inline bool has_own_traces(const SynapseTypeSpec& type) {
  return std::ranges::any_of(type.individual, &IndividualParameter::shapes_trace);
}

/// `position` counts among the model's parameters.
inline double& parameter_at(SynapseModel& model, std::size_t position) {
  double* found = nullptr;
  for_each_parameter(model, [&](std::string_view, double& value, SynapseCondition) {
    if (position-- == 0) found = &value;
  });
  return *found;
}

}  // namespace spikemux::sim
