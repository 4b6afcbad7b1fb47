#include "simulator/engine/past_flaws.hpp"

#include <fmt/format.h>

#include "simulator/dynamics/synapses.hpp"
#include "simulator/engine/layout/row_types.hpp"
#include "simulator/model/lineage.hpp"
#include "simulator/model/time_grid.hpp"

namespace spikemux::sim {
namespace {

bool has_conductances(const Model& model) {
  return std::ranges::any_of(model.populations, [](const Population& each) {
    return each.model->weight_effect == WeightEffect::conductance;
  });
}

/// The model that the first of a line of branches may have had, as far as its synapse types go.
Model first_of_its_line(const Model& model) {
  Model first = model.origin ? model.origin->model : model;
  first.is_branch = false;
  if (model.origin && model.origin->is_branch) {  // Its parameters are lost, so any may have been equal.
    for (SynapseTypeSpec& type : first.synapse_types) type.model = synapse_models[type.model.index()];
  }
  return first;
}

/// A type with traces that no projection names, although its rows hold the synapses of its copies.
const SynapseTypeSpec* unused_template(const Model& model) {
  const RowTypes rows(model, {}, false, 1, 1);
  const auto used = traced_sources(model);
  for (const auto& [type, sources] : used) {
    if (!used.contains(rows.of(type))) return &model.synapse_types[rows.of(type)];
  }
  return nullptr;
}

}  // namespace

std::string past_flaw(const Model& model, const std::set<Release>& releases) {
  if (releases.contains(Release::up_to_0_3) && has_conductances(model) &&
      in_microseconds(model.step_ms) > 100) {
    return "release 0.3.0 computed iaf_cond_exp inexactly at steps above 0.1 ms";
  }
  if (releases.contains(Release::v0_4)) {
    const Model first = first_of_its_line(model);
    if (const SynapseTypeSpec* type = unused_template(first)) {
      return fmt::format("release 0.4.0 delivered wrong weights through copies of the unused synapse type {}",
                         type->name);
    }
  }
  return {};
}

}  // namespace spikemux::sim
