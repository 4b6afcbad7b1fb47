#include "simulator/engine/state/rewired_items.hpp"

#include <algorithm>

#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/wiring/learning_targets.hpp"

namespace spikemux::sim {
namespace {

Wiring learning_synapses(const Model& model, const Placement& placement, Rank rank) {
  return {model, [&](SourceId neuron) { return placement.rank_of(neuron) == rank; },
          [&](SynapseType type) { return learns(model.synapse_types[type]); }};
}

std::vector<Connection> in_stored_order(const Wiring& wiring, SourceId neuron) {
  const std::vector<Connection> list = std::move(connections_onto(wiring, {&neuron, 1}).front());
  std::vector<Connection> sorted;
  sorted.reserve(list.size());
  for (const std::size_t at : stored_order(list)) sorted.push_back(list[at]);
  return sorted;
}

auto key_of(const Connection& each) { return std::tuple(each.type, each.port, each.source); }

}  // namespace

RewiredItems::RewiredItems(const Model& before, const Model& now, const Placement& placement, Rank rank)
    : now_(now),
      neurons_(placement.count_on(rank)),
      old_wiring_(learning_synapses(before, placement, rank)),
      new_wiring_(learning_synapses(now, placement, rank)),
      traced_(traced_sources(now)),
      was_dormant_(now.synapse_types.size()) {
  for (std::uint32_t nth = 0; nth < neurons_.size(); ++nth) neurons_[nth] = placement.source_at(rank, nth);
  for (const Projection& each : before.projections) {
    if (each.is_dormant) was_dormant_[each.type] = true;
  }
  const auto added = std::span(now.projections).subspan(before.projections.size());
  if (std::ranges::none_of(added,
                           [&](const Projection& each) { return learns(now.synapse_types[each.type]); }))
    return;
  kept_spikes_ = learning_targets(before, neurons_, LearningProjections::all);
  keeps_spikes_ = learning_targets(now, neurons_, LearningProjections::all);
}

std::vector<double> RewiredItems::weights(SourceId neuron, std::span<const double> before) const {
  const std::vector<Connection> old_list = in_stored_order(old_wiring_, neuron);
  const auto doubles_of = [&](const Connection& each) {
    return learned_doubles(now_.synapse_types[each.type]);
  };
  std::size_t stored = 0;
  for (const Connection& each : old_list) stored += doubles_of(each);
  if (stored != before.size()) throw FormatError("a neuron's stored weights do not fit the model");

  std::vector<double> weights;
  auto old = old_list.begin();
  auto value = before.begin();
  for (const Connection& each : in_stored_order(new_wiring_, neuron)) {
    for (; old != old_list.end() && key_of(*old) < key_of(each); ++old) value += doubles_of(*old);
    if (old != old_list.end() && key_of(*old) == key_of(each)) {
      weights.insert(weights.end(), value, value + doubles_of(each));
      value += doubles_of(*old++);
      continue;
    }
    weights.push_back(each.weight);
    if (const std::optional<double> own = initial_own(now_.synapse_types[each.type])) weights.push_back(*own);
  }
  return weights;
}

RewiredItems::Traces RewiredItems::traces(SourceId neuron, const Traces& before) const {
  Traces traces;
  if (before.empty()) return traces;  // Its next spike gives it all of them.
  for (const auto& [type, sources] : traced_) {
    if (!sources.contains(neuron)) continue;
    const auto old = std::ranges::find(before, type, &Traces::value_type::first);
    const bool stays = old != before.end() && !was_dormant_[type];
    traces.emplace_back(type, stays ? old->second : initial_trace(now_.synapse_types[type]));
  }
  return traces;
}

bool RewiredItems::begins_to_keep_spikes(SourceId neuron) const {
  const std::size_t nth = std::ranges::lower_bound(neurons_, neuron) - neurons_.begin();
  return !keeps_spikes_.empty() && keeps_spikes_[nth] && (kept_spikes_.empty() || !kept_spikes_[nth]);
}

}  // namespace spikemux::sim
