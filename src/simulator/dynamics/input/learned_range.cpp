#include "simulator/dynamics/input/learned_range.hpp"

#include <cfloat>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/input/projection_needs.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/synapses/individual.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

double with_initial_weights(const Model& model, const Projection& projection) {
  if (!learns(model.synapse_types[projection.type])) return 0;
  return std::max(learned_range(model, projection),
                  needs_of(model, projection, bounds_of(model, projection)).large);
}

}  // namespace

double learned_range(const SynapseTypeSpec& type) {
  const double bound = std::abs(bound_of(widest(type)).value_or(infinity));
  const bool is_frozen = synapse_parameter(type.model, "lambda") == 0 && !type.normalization &&
                         as_defined(type.model) == nullptr && find_individual(type, "lambda") == nullptr;
  double range = bound < infinity && !is_frozen ? bound : 0;
  if (bound == infinity && type.normalization) range = std::abs(type.normalization->goal);
  for (const RulePhase& phase : type.schedule)
    range = std::max(range, learned_range(SynapseTypeSpec{"", phase.model, {}, type.normalization}));
  return range;
}

double learned_range(const Model& model, const Projection& projection) {
  return std::max(projection.past_range, learned_range(model.synapse_types[projection.type]));
}

double range_of_set_weight(double magnitude) { return std::ldexp(magnitude, plastic_room); }

Model with_widest_sums(Model model) {
  for (Projection& each : model.projections) {
    if (learns(model.synapse_types[each.type])) each.past_range = FLT_MAX;
  }
  return model;
}

bool can_widen_sums(const Model& model) {
  return std::ranges::any_of(model.projections, [&](const Projection& each) {
    return learns(model.synapse_types[each.type]) && each.past_range < FLT_MAX;
  });
}

void keep_learned_ranges(Model& model) {
  for (Projection& each : model.projections) each.past_range = with_initial_weights(model, each);
}

bool make_room_for(SynapseType type, double magnitude, Model& model) {
  std::vector<Projection*> tight;
  for (Projection& each : model.projections) {
    if (each.type != type || magnitude <= each.past_range) continue;
    each.past_range = with_initial_weights(model, each);
    if (magnitude > each.past_range) tight.push_back(&each);
  }
  if (tight.empty()) return false;
  const double limit = InputGrid(model).limit();
  for (Projection* each : tight) each->past_range = range_of_set_weight(magnitude);
  return InputGrid(model).limit() != limit;
}

void inherit_learned_ranges(Model& branch) {
  const OriginModel& origin = *branch.origin;
  for (std::size_t at = 0; at < branch.projections.size(); ++at) {
    double range = with_initial_weights(origin.model, origin.model.projections[at]);
    for (const Gain& each : origin.scalings[at]) range = std::min<double>(FLT_MAX, range * each.factor());
    branch.projections[at].past_range = range;
  }
}

}  // namespace spikemux::sim
