#include "simulator/engine/layout/row_types.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/layout/record_format.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

/// For each type that does not learn, the first with its model, parameters and kind of weights. Else itself.
std::vector<SynapseType> first_equals(const Model& model) {
  const InputGrid grid(model);
  std::map<std::vector<double>, SynapseType> by_parameters;
  std::vector<SynapseType> firsts;
  for (const SynapseTypeSpec& spec : model.synapse_types) {
    const auto type = static_cast<SynapseType>(firsts.size());
    std::vector<double> parameters = {static_cast<double>(spec.model.index()),
                                      grid.has_doubles(type) ? 1.0 : 0.0};
    for_each_parameter(
        spec.model, [&](std::string_view, double value, SynapseCondition) { parameters.push_back(value); });
    // In a branch, types that are equal now may have been unequal, and so have unequal traces.
    // A weight_recorder must tell them apart too.
    const bool stays_apart = learns(spec) || !spec.individual.empty() || spec.is_silent ||
                             ((model.is_branch || has_weight_recorder(model.recorders)) && has_trace(spec));
    firsts.push_back(stays_apart ? type : by_parameters.try_emplace(parameters, type).first->second);
  }
  return firsts;
}

/// By the first of some equal types: whether two of them have a source in common.
std::vector<bool> share_a_source(const Model& model, const std::vector<SynapseType>& firsts) {
  std::vector<const Projection*> projections;
  projections.reserve(model.projections.size());
  for (const Projection& projection : model.projections) projections.push_back(&projection);
  std::ranges::sort(projections, {}, [](const Projection* each) { return each->sources.first; });

  struct SourcesSoFar {
    SourceId end = 0;  // of the sources so far, the last of which have `type`
    SynapseType type = 0;
  };
  std::vector<SourcesSoFar> sources_so_far(firsts.size());
  std::vector<bool> shared(firsts.size());
  for (const Projection* projection : projections) {
    const NeuronRange sources = projection->sources;
    SourcesSoFar& so_far = sources_so_far[firsts[projection->type]];
    if (sources.first < so_far.end && projection->type != so_far.type)
      shared[firsts[projection->type]] = true;
    so_far = {std::max(so_far.end, sources.first + sources.size), projection->type};
  }
  return shared;
}

}  // namespace

RowTypes::RowTypes(const Model& model, const EngineOptions& options, bool waits, const Placement& placement,
                   Worker workers)
    : owners_(first_equals(model)) {
  const bool compresses = options.compression != Compression::off;
  const std::vector<bool> mixed =
      compresses ? share_a_source(model, owners_) : std::vector<bool>(owners_.size());
  for (SynapseType type = 0; type < owners_.size(); ++type) {
    if (!mixed[owners_[type]]) owners_[type] = type;
  }
  std::vector<std::set<Port>> ports(owners_.size());
  for (const Projection& each : model.projections) ports[owners_[each.type]].insert(port_of(each.receptor));
  for (SynapseType type = 0; type < owners_.size(); ++type) {
    if (ports[type].empty()) ports[type].insert(0);
    owned_.emplace_back();
    for (const Port port : ports[type]) {
      owned_.back().push_back(size());
      kinds_.push_back({.model_type = type, .port = port, .is_mixed = mixed[type]});
    }
  }
  if (size() > max_synapse_types) {
    throw InputError(
        fmt::format("the model has {} pairs of a synapse type and a receptor_type, and the limit is {}",
                    size(), max_synapse_types));
  }
  if (placement.block_size() > 1) {
    add_pooled_parts();
  } else if (compresses && waits) {
    set_late_synapses_apart(model, placement.processes(), workers, options.delivery);
  }
}

void RowTypes::add_pooled_parts() {
  for (SynapseType type = 0, end = size(); type < end && size() < max_synapse_types; ++type) {
    Kind pooled = kinds_[type];
    pooled.whole = type;
    kinds_[type].pooled_part = size();
    kinds_.push_back(pooled);
  }
}

// All processes need the same number of types, however many workers they have. So a late part may stay
// unused.
void RowTypes::set_late_synapses_apart(const Model& model, Rank processes, Worker workers,
                                       const DeliveryLimits& limits) {
  const InputGrid grid(model);
  const std::vector<TypeBounds> bounds = bounds_by_type(model, *this);
  for (SynapseType type = 0; type < bounds.size(); ++type) {
    const TypeBounds& own = bounds[type];
    if (has_trace(model.synapse_types[model_type(type)]) || grid.has_doubles(model_type(type)) ||
        own.max_delay < late_delay(model))
      continue;
    kinds_[type].is_late = own.min_delay >= late_delay(model);
    has_late_rows_ = has_late_rows_ || kinds_[type].is_late;
    if (kinds_[type].is_late || size() == max_synapse_types) continue;
    Kind late = kinds_[type];
    late.is_late = true;
    kinds_.push_back(late);
    if (own.synapses / processes / workers >= limits.synapses_to_split) {
      kinds_[type].late_part = size() - 1;
      has_late_rows_ = true;
    }
  }
}

}  // namespace spikemux::sim
