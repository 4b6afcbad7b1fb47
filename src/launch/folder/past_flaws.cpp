#include "launch/folder/past_flaws.hpp"

#include <fmt/format.h>

#include "simulator/dynamics/input_grid.hpp"
#include "simulator/dynamics/synapses.hpp"
#include "simulator/engine/layout/row_types.hpp"
#include "simulator/model/edge_file.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/model/lineage.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

bool has_conductances(const Model& model) {
  return std::ranges::any_of(model.populations, [](const Population& each) {
    return each.model->weight_effect == WeightEffect::conductance;
  });
}

/// What is known of the models that a run has gone through, earliest first: each set of gains, and the
/// parameters of two origins.
std::vector<Model> line_of(const Model& model) {
  std::vector<Model> line;
  if (model.origin) {
    for (const auto& [until, gains] : model.origin->gains_until)
      line.push_back(with_gains_of(until, model).value());
    if (const auto earlier = load_earlier_model(model.origin->model.file.parent_path(), model))
      line.insert(std::ranges::upper_bound(line, earlier->step, {}, &Model::last_step), earlier->model);
    line.push_back(model.origin->model);
  }
  line.push_back(model);
  return line;
}

/// Whether a branch with other gains rounded its origin's doubles in flight apart from the new ones.
bool rounds_inherited_jumps(const std::vector<Model>& line) {
  const auto has_other_gains = [&](const Model& each) {
    return !std::ranges::equal(each.projections, line.back().projections, {}, &Projection::gain,
                               &Projection::gain);
  };
  const auto any_doubles = [](const Model& each) {
    return std::ranges::any_of(each.projections, has_doubles);
  };
  return std::ranges::any_of(line, has_other_gains) && std::ranges::any_of(line, any_doubles);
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

/// Whether a given weight onto a potential went through a plastic synapse as a float32.
bool rounds_plastic_jumps(const Model& model, const Projection& projection) {
  const SynapseTypeSpec& type = model.synapse_types[projection.type];
  const auto* rule = std::get_if<StdpSynapse>(&type.model);
  const auto is_rounded = [&](SourceId target, double weight) {
    const bool delivers = weight != 0 || (rule != nullptr && rule->mu == 0);
    return delivers && weight == static_cast<float>(weight) && jumps(population_of(model, target));
  };
  if (!has_trace(type) || std::ranges::none_of(model.populations, jumps)) return false;
  if (projection.rule != Rule::from_file) {
    return projection.weight.kind == Distribution::Kind::constant &&
           is_rounded(projection.targets.first, projection.weight.mean);
  }
  bool found = false;
  read_edges(model, projection, [&](std::span<const Edge> edges) {
    for (const Edge& edge : edges) found = found || is_rounded(edge.target, edge.weight);
  });
  return found;
}

/// Whether a release that the parameters name kept fewer than six digits.
bool loses_digits(const Model& model, const InputGrid& grid, const Projection& projection) {
  const auto* synapse = std::get_if<Tsodyks2Synapse>(&model.synapse_types[projection.type].model);
  if (synapse == nullptr) return false;
  return std::ranges::any_of(std::array{synapse->U, synapse->u * synapse->x}, [&](double release) {
    const double delivered = std::abs(release) * bounds_of(model, projection).small_weight;
    return delivered > 0 && delivered < grid.quantum() * 0x1p19 &&
           !population_of(model, projection.targets.first).model->counts_spikes;
  });
}

/// Whether given weights of both signs onto a potential were summed apart, and each sum rounded.
bool rounds_before_cancelling(const Model& model, const InputGrid& grid) {
  std::map<std::size_t, std::array<GivenWeights, 2>> onto;
  for (const Projection& projection : model.projections) {
    for (const auto& [population, signs] : projection.given) {
      for (std::size_t sign = 0; sign < 2; ++sign) onto[population][sign].include(signs[sign]);
    }
  }
  return grid.planes() > 1 && std::ranges::any_of(onto, [&](const auto& entry) {
           const auto is_rounded = [](const GivenWeights& each) {
             return each.largest > 0 && !each.has_doubles();
           };
           const double smallest = std::min(entry.second[0].smallest, entry.second[1].smallest);
           return jumps(model.populations[entry.first]) && std::ranges::all_of(entry.second, is_rounded) &&
                  smallest < grid.smallest_coarse_weight();
         });
}

bool rounds_tiny_jumps(const Model& model) {
  return std::ranges::any_of(model.projections, [&](const Projection& projection) {
    return std::ranges::any_of(projection.given, [&](const auto& entry) {
      return has_only_tiny_jumps(model.populations[entry.first], entry.second);
    });
  });
}

/// Whether weights that were learned from 0 no longer ask anything of the grid.
bool has_frozen_weights(const Model& model) {
  return std::ranges::any_of(model.projections, [&](const Projection& each) {
    const auto* rule = std::get_if<StdpSynapse>(&model.synapse_types[each.type].model);
    return rule != nullptr && (rule->mu != 0 || rule->lambda == 0) && each.gain != 0 &&
           bounds_of(model, each).largest_weight == 0;
  });
}

/// Of all releases up to 0.4.0. `finest` is the finest quantum of the models before this one.
std::string flaw_of_arithmetic(const Model& model, const InputGrid& grid, double finest) {
  for (const Projection& projection : model.projections) {
    if (rounds_plastic_jumps(model, projection))
      return "rounded what a plastic synapse delivers onto iaf_psc_delta to float32";
    if (loses_digits(model, grid, projection))
      return "dropped digits of the small releases of a tsodyks2_synapse";
  }
  if (grid.quantum() > finest && has_frozen_weights(model))
    return "rounded frozen weights after a change of another projection's gain";
  if (rounds_before_cancelling(model, grid))
    return "lost small weights onto iaf_psc_delta where large ones cancel";
  return {};
}

}  // namespace

bool may_be_flawed_by_parameters(const Model& model) {
  return std::ranges::any_of(model.projections, [&](const Projection& each) {
    const auto& synapse = model.synapse_types[each.type].model;
    if (std::holds_alternative<Tsodyks2Synapse>(synapse)) return true;
    // Only weights of 0 make the flaws of learning depend on mu and lambda.
    const bool may_have_zeros =
        (each.rule == Rule::from_file && std::ranges::any_of(model.populations, jumps)) ||
        bounds_of(model, each).largest_weight == 0;
    return std::holds_alternative<StdpSynapse>(synapse) && may_have_zeros;
  });
}

std::string past_flaw(const Model& model, const std::set<Release>& releases, Step saved) {
  // The earlier steps were judged before a later release first went on.
  const bool is_judged = releases.lower_bound(Release::v0_5) != releases.end();
  const auto is_suspect = [&](Release each) { return releases.contains(each) && !is_judged; };
  if (is_suspect(Release::up_to_0_3) && has_conductances(model) && in_microseconds(model.step_ms) > 100) {
    return "release 0.3.0 computed iaf_cond_exp inexactly at steps above 0.1 ms";
  }
  if (is_suspect(Release::v0_4)) {
    if (rounds_inherited_jumps(line_of(model)))
      return "release 0.4.0 summed weights onto iaf_psc_delta inexactly after a change of a gain";
    const Model first = first_of_its_line(model);
    if (const SynapseTypeSpec* type = unused_template(first)) {
      return fmt::format("release 0.4.0 delivered wrong weights through copies of the unused synapse type {}",
                         type->name);
    }
  }
  if (!is_judged && has_conductances(model) && saved > 0)
    return "releases up to 0.4.0 computed iaf_cond_exp inexactly near its threshold and under strong input";
  // A run keeps the arithmetic of its edition, so a change in a branch may yet meet one of its flaws.
  if (model.edition < Release::v0_5_1 && std::ranges::any_of(model.populations, jumps) &&
      std::ranges::any_of(line_of(model), rounds_tiny_jumps))
    return "releases up to 0.5.0 dropped digits of weights below 5e-23 mV onto iaf_psc_delta";
  if (model.edition >= Release::v0_5) return {};
  double finest = infinity;
  for (const Model& each : line_of(model)) {
    const InputGrid grid(each);
    if (const std::string flaw = flaw_of_arithmetic(each, grid, finest); !flaw.empty())
      return "releases up to 0.4.0 " + flaw;
    finest = std::min(finest, grid.quantum());
  }
  return {};
}

}  // namespace spikemux::sim
