#include "launch/conversion/safe_runs.hpp"

#include "launch/conversion/earlier_edges.hpp"
#include "launch/conversion/earlier_origins.hpp"
#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/model/given_weights.hpp"

namespace spikemux::conversion {
namespace {

/// The models that have had one and the same solver in all releases.
bool has_only_currents(const sim::Model& model) {
  return std::ranges::none_of(model.populations, [](const sim::Population& each) {
    return each.model->weight_effect == sim::WeightEffect::conductance;
  });
}

bool has_only_static_synapses(const sim::Model& model) {
  return std::ranges::none_of(model.projections, [&](const sim::Projection& each) {
    return sim::has_trace(model.synapse_types[each.type]);
  });
}

bool has_no_tiny_jumps(const sim::Model& model) {
  return std::ranges::none_of(model.projections, [&](const sim::Projection& projection) {
    return std::ranges::any_of(projection.given, [&](const auto& entry) {
      return sim::has_only_tiny_jumps(model.populations[entry.first], entry.second);
    });
  });
}

/// Up to 0.4.0, a potential's two signs were added before any rounding only in one plane, or with doubles.
bool adds_jumps_exactly(const sim::Model& model) {
  const sim::InputGrid grid(model, sim::InputGrid::Extent::plain);
  if (grid.quantum() == grid.quanta().front()) return true;
  std::map<std::size_t, bool> gets_doubles;
  for (const sim::Projection& projection : model.projections) {
    for (const auto& [population, signs] : projection.given)
      gets_doubles[population] |= signs[0].has_doubles() || signs[1].has_doubles();
  }
  return std::ranges::all_of(gets_doubles, [&](const auto& entry) {
    return entry.second || !sim::jumps(model.populations[entry.first]);
  });
}

}  // namespace

std::string doubt_about(const EarlierModel& read, const launch::Manifest& manifest,
                        const EarlierManifest& earlier) {
  const sim::Model& model = read.model;
  if (read.edition == Release::v0_2) return "releases up to 0.2.1 read its weights or edge files differently";
  const auto has_the_same_rows = [&](const sim::Projection& each) {
    return each.rule != sim::Rule::from_file || is_read_alike_by_0_5_1(model, each, read.edition);
  };
  if (!std::ranges::all_of(model.projections, has_the_same_rows))
    return "releases up to 0.5.0 may have misread its edge file";
  if (!read.has_todays_defaults)
    return "releases up to 0.4.0 gave its projections or noise other defaults than NEST's";
  if (!has_only_currents(model)) return "releases up to 0.5.0 computed iaf_cond_exp less exactly";
  if (read.edition < Release::v0_5 && !has_only_static_synapses(model))
    return "releases up to 0.4.0 rounded what plastic synapses deliver, and got some of them wrong";
  const auto is_summed_alike = [&](const sim::Model& each) {
    return has_no_tiny_jumps(each) && (read.edition >= Release::v0_5 || adds_jumps_exactly(each));
  };
  if (!std::ranges::all_of(read.with_all_gains(), is_summed_alike))
    return "releases up to 0.5.0 dropped digits of small weights onto iaf_psc_delta";
  if (manifest.origin && may_have_branched_up_to_0_4(manifest, earlier))
    return "it may go back to a branch of a release up to 0.4.0, which got some branches wrong";
  return {};
}

}  // namespace spikemux::conversion
