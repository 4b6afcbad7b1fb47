#include "simulator/engine/row_types.hpp"

#include <algorithm>
#include <map>

#include "simulator/dynamics/input_grid.hpp"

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
    const bool stays_apart = learns(spec) || (model.is_branch && has_trace(spec));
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

RowTypes::RowTypes(const Model& model, Compression compression)
    : row_types_(first_equals(model)),
      mixed_(compression == Compression::off ? std::vector<bool>(row_types_.size())
                                             : share_a_source(model, row_types_)) {
  for (SynapseType type = 0; type < row_types_.size(); ++type) {
    if (!mixed_[row_types_[type]]) row_types_[type] = type;
  }
}

}  // namespace spikemux::sim
