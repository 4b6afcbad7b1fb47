#include "simulator/engine/plan/individual_bytes.hpp"

#include <algorithm>
#include <map>

#include "simulator/model/synapse_values.hpp"
#include "simulator/synapses/individual.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// Measured: an own trace in the lists of a save, which grow by doubling.
constexpr double listed_trace_bytes = 112;
/// In an item, with its synapse's key and in a long run. It takes 23 in the smallest.
constexpr double saved_trace_bytes = 32;
/// An array takes memory by the page.
constexpr double page_bytes = 4096;

double share_in(const NeuronSet& chosen, NeuronRange all) {
  const std::size_t count =
      chosen.position_of(std::uint64_t{all.first} + all.size) - chosen.position_of(all.first);
  return static_cast<double>(count) / all.size;
}

/// Parts of a type's synapses.
struct Reach {
  double chosen = 0;
  double in_their_rows = 0;

  /// Of an array with so many bytes a slot.
  double touched(double slot_bytes) const {
    return std::min({1.0, in_their_rows, chosen * page_bytes / slot_bytes});
  }
};

Reach reach_of(const Model& model, const SynapseValues& section) {
  double all = 0, chosen = 0, in_rows = 0;
  for (const Projection& each : model.projections) {
    if (each.type != section.choice.type) continue;
    const double connections = bounds_of(model, each).expected_connections;
    if (connections == 0) continue;
    const double from_sources = connections * share_in(section.choice.sources, each.sources);
    all += connections;
    in_rows += from_sources;
    chosen += from_sources * share_in(section.choice.targets, each.targets);
  }
  if (!section.listed.empty()) chosen = std::min(chosen, static_cast<double>(section.listed.size()));
  return all > 0 ? Reach{chosen / all, in_rows / all} : Reach();
}

}  // namespace

IndividualBytes::IndividualBytes(const Model& model, std::span<const double> by_projection) {
  std::vector<double> synapses(model.synapse_types.size());
  for (std::size_t at = 0; at < by_projection.size(); ++at)
    synapses[model.projections[at].type] += by_projection[at];
  std::map<std::pair<SynapseType, std::size_t>, Reach> of_values;
  std::map<SynapseType, Reach> of_traces;
  for (const auto& section : model.synapse_values) {
    const SynapseType type = section->choice.type;
    const auto add_to = [own = reach_of(model, *section)](Reach& sum) {
      sum = {sum.chosen + own.chosen, sum.in_their_rows + own.in_their_rows};
    };
    bool shapes_trace = false;
    for (const SynapseValues::Column& column : section->columns) {
      add_to(of_values[{type, column.position}]);
      shapes_trace |=
          std::ranges::any_of(model.synapse_types[type].individual, [&](const IndividualParameter& each) {
            return each.position == column.position && each.shapes_trace;
          });
    }
    if (shapes_trace) add_to(of_traces[type]);
  }
  for (const auto& [key, reach] : of_values)
    arrays += synapses[key.first] * reach.touched(sizeof(double)) * sizeof(double);
  for (const auto& [type, reach] : of_traces) {
    arrays += synapses[type] * reach.touched(sizeof(SourceTrace)) * sizeof(SourceTrace);
    const double traces = synapses[type] * std::min(1.0, reach.chosen);
    while_saving += traces * listed_trace_bytes;
    saved += traces * saved_trace_bytes;
  }
}

}  // namespace spikemux::sim
