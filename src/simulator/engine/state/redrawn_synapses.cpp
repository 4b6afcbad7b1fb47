#include "simulator/engine/state/redrawn_synapses.hpp"

#include <algorithm>

#include "simulator/dynamics/learning/learned_weight.hpp"
#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/wiring/by_source/drawn_projection.hpp"

namespace spikemux::sim {

RedrawnSynapses::RedrawnSynapses(const Model& model, const InputGrid& grid,
                                 const std::function<bool(SourceId)>& wanted, std::vector<Volley> in_flight)
    : model_(model),
      grid_(grid),
      in_flight_(std::move(in_flight)),
      has_fired_(model.neurons()),
      wanted_(wanted),
      static_(model, wanted,
              [&](SynapseType type) { return !in_flight_.empty() && !has_trace(model.synapse_types[type]); }),
      learning_(model, wanted,
                [&](SynapseType type) { return !in_flight_.empty() && learns(model.synapse_types[type]); }),
      group_size_(has_drawn_synapses(model) ? TargetTile::width : 1) {
  for (const Volley volley : in_flight_) {
    if (!has_fired_[volley.source]) fired_.push_back(volley.source);
    has_fired_[volley.source] = true;
  }
}

std::span<const Connection> RedrawnSynapses::static_onto(SourceId neuron) const {
  std::unique_lock lock(mutex_);
  Group& group = last_groups_[std::this_thread::get_id()];
  lock.unlock();
  if (!std::ranges::binary_search(group.neurons, neuron)) {
    group.neurons.clear();
    const std::uint64_t first = neuron - neuron % group_size_;
    for (SourceId each = first; each < std::min(first + group_size_, model_.neurons()); ++each) {
      if (wanted_(each)) group.neurons.push_back(each);
    }
    group.lists.assign(group.neurons.size(), {});
    const auto take = [&](const ConnectionBatch& batch) {
      const bool has_doubles = grid_.has_doubles(batch.type);
      for (std::size_t i = 0; i < batch.sources.size(); ++i) {
        if (!has_fired_[batch.sources[i]]) continue;
        const double weight = has_doubles && batch.is_double(i) ? grid_.effective_double(batch.weight(i))
                                                                : grid_.effective(batch.weights[i]);
        group.lists[batch.targets[i]].push_back(
            {batch.type, batch.port, batch.sources[i], batch.delays[i], weight});
      }
    };
    static_.draw(group.neurons, Detail::all, take, fired_);
  }
  return group.lists[std::ranges::lower_bound(group.neurons, neuron) - group.neurons.begin()];
}

std::vector<Connection> RedrawnSynapses::learning_onto(SourceId neuron,
                                                       std::span<const double> learned) const {
  if (learned.empty()) return {};
  const std::vector<Connection> all = std::move(connections_onto(learning_, {&neuron, 1}).front());
  std::vector<unsigned> doubles(model_.synapse_types.size());
  std::ranges::transform(model_.synapse_types, doubles.begin(), learned_doubles);
  std::vector<Connection> fired;
  std::size_t next = 0;
  for (const std::size_t i : stored_order(all)) {
    if (next >= learned.size()) throw FormatError("a neuron's stored weights do not fit the model");
    if (has_fired_[all[i].source] && !model_.synapse_types[all[i].type].is_silent)
      fired.emplace_back(all[i]).weight = grid_.effective_plastic(learned[next]);
    next += doubles[all[i].type];
  }
  return fired;
}

void RedrawnSynapses::pass(SourceId neuron, Step now, std::span<const double> learned, const Add& add) const {
  if (in_flight_.empty()) return;
  const bool counts_spikes = population_of(model_, neuron).model->counts_spikes;
  const auto pass_through = [&](const Connection& each) {
    auto volley = std::ranges::lower_bound(in_flight_, each.source, {}, &Volley::source);
    for (; volley != in_flight_.end() && volley->source == each.source; ++volley) {
      const Step arrival = volley->step + each.delay;
      for (std::uint32_t nth = 0; arrival > now && nth < volley->count; ++nth)
        add(each.port, arrival, counts_spikes ? 1 : each.weight);
    }
  };
  std::ranges::for_each(static_onto(neuron), pass_through);
  std::ranges::for_each(learning_onto(neuron, learned), pass_through);
}

}  // namespace spikemux::sim
