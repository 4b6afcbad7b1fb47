#include "simulator/engine/state/rewired_items.hpp"

#include <algorithm>

#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/model/removed_pairs.hpp"
#include "simulator/wiring/learning_targets.hpp"

namespace spikemux::sim {
namespace {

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
      traced_(traced_sources(now)),
      was_dormant_(now.synapse_types.size()) {
  for (std::uint32_t nth = 0; nth < neurons_.size(); ++nth) neurons_[nth] = placement.source_at(rank, nth);
  const auto is_learning = [&](SynapseType type) { return learns(now.synapse_types[type]); };
  bool wakes = false;
  for (std::size_t at = 0; at < before.projections.size(); ++at) {
    const Projection &old = before.projections[at], &own = now.projections[at];
    if (old.is_dormant) was_dormant_[old.type] = true;
    if (!is_learning(old.type)) continue;
    wakes = wakes || old.is_dormant != own.is_dormant;
    if (old.removed != own.removed) thinned_.push_back(&own);
  }
  // Drawing the lists is most of the work, so it leaves out what it can. Nothing goes when projections wake.
  const auto is_own = [&](SourceId neuron) { return placement.rank_of(neuron) == rank; };
  if (wakes) {
    new_wiring_.emplace(now, is_own,
                        [&](SynapseType type) { return is_learning(type) && was_dormant_[type]; });
  } else if (!thinned_.empty()) {
    old_wiring_.emplace(before, is_own, is_learning);
    new_wiring_.emplace(now, is_own, is_learning);
  }
  const auto added = std::span(now.projections).subspan(before.projections.size());
  if (std::ranges::none_of(added, [&](const Projection& each) { return is_learning(each.type); })) return;
  kept_spikes_ = learning_targets(before, neurons_, LearningProjections::all);
  keeps_spikes_ = learning_targets(now, neurons_, LearningProjections::all);
}

std::vector<double> RewiredItems::weights(SourceId neuron, std::vector<double> before) const {
  const auto has_lost = [&](const Projection* each) {
    return each->targets.contains(neuron) && each->removed->has_target(neuron);
  };
  if (std::ranges::any_of(thinned_, has_lost)) return those_left(neuron, before);
  if (old_wiring_ || !new_wiring_) return before;
  for (const Connection& each : in_stored_order(*new_wiring_, neuron)) {  // Their types come last.
    before.push_back(each.weight);
    if (const std::optional<double> own = initial_own(now_.synapse_types[each.type])) before.push_back(*own);
  }
  return before;
}

std::vector<double> RewiredItems::those_left(SourceId neuron, std::span<const double> before) const {
  const std::vector<Connection> old_list = in_stored_order(old_wiring_.value(), neuron);
  const auto doubles_of = [&](const Connection& each) {
    return learned_doubles(now_.synapse_types[each.type]);
  };
  std::size_t stored = 0;
  for (const Connection& each : old_list) stored += doubles_of(each);
  if (stored != before.size()) throw FormatError("a neuron's stored weights do not fit the model");

  std::vector<double> weights;
  auto old = old_list.begin();
  auto value = before.begin();
  for (const Connection& each : in_stored_order(new_wiring_.value(), neuron)) {
    for (; key_of(*old) < key_of(each); ++old)
      value += doubles_of(*old);  // The new list is a part of the old.
    weights.insert(weights.end(), value, value + doubles_of(each));
    value += doubles_of(*old++);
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
