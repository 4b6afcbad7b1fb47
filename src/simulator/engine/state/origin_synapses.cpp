#include "simulator/engine/state/origin_synapses.hpp"

#include <algorithm>

#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/state/stored_input.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/wiring/by_source/drawn_projection.hpp"

namespace spikemux::sim {
namespace {

Model with_types_apart(const Model& model) {
  Model apart = model;
  apart.synapse_types.clear();
  for (Projection& projection : apart.projections) {
    apart.synapse_types.push_back(model.synapse_types[projection.type]);
    projection.type = static_cast<SynapseType>(apart.synapse_types.size() - 1);
  }
  return apart;
}

bool scales_learned_weights(const OriginModel& origin) {
  return !std::ranges::equal(origin.model.projections, origin.scalings,
                             [&](const Projection& each, const std::vector<Gain>& factors) {
                               return factors.empty() || !learns(origin.model.synapse_types[each.type]);
                             });
}

}  // namespace

OriginSynapses::OriginSynapses(const Model& branch, const std::function<bool(SourceId)>& wanted,
                               std::vector<Volley> in_flight)
    : branch_(branch),
      origin_(branch.origin->model),
      step_(branch.origin->step),
      grid_(with_widest_sums(origin_)),
      apart_(with_types_apart(origin_)),
      in_flight_(std::move(in_flight)),
      has_fired_(origin_.neurons()),
      wanted_(wanted),
      scales_(scales_learned_weights(*branch.origin)),
      // A model that has spikes in flight has no learning synapses.
      wiring_(apart_, wanted,
              [&](SynapseType type) {
                return !in_flight_.empty() || (scales_ && learns(apart_.synapse_types[type]));
              }),
      group_size_(has_drawn_synapses(origin_) ? TargetTile::width : 1) {
  for (const Volley volley : in_flight_) {
    if (!has_fired_[volley.source]) fired_.push_back(volley.source);
    has_fired_[volley.source] = true;
  }
}

void OriginSynapses::scale(SourceId neuron, std::span<double> learned) const {
  if (!scales_ || learned.empty()) return;
  std::vector<Connection> list = std::move(connections_onto(wiring_, {&neuron, 1}).front());
  std::vector<unsigned> doubles(apart_.synapse_types.size());
  std::ranges::transform(apart_.synapse_types, doubles.begin(), learned_doubles);
  std::size_t size = 0;
  for (const Connection& each : list) size += doubles[each.type];
  if (size != learned.size()) throw FormatError("a neuron's stored weights do not fit the model");
  std::ranges::stable_sort(list, {}, [&](const Connection& each) {
    return std::tuple(origin_.projections[each.type].type, each.port, each.source);
  });
  for (auto weight = learned.begin(); const Connection& each : list) {
    for (const Gain& gain : branch_.origin->scalings[each.type]) *weight = gain.times(*weight);
    weight += doubles[each.type];
  }
}

double* OriginSynapses::planes_of(Step arrival, bool inhibitory, Sums& sums) const {
  return &sums.try_emplace(arrival, 2 * grid_.planes()).first->second[inhibitory ? grid_.planes() : 0];
}

std::span<const Connection> OriginSynapses::fired_onto(SourceId neuron) const {
  std::unique_lock lock(mutex_);
  Group& group = last_groups_[std::this_thread::get_id()];
  lock.unlock();
  if (!std::ranges::binary_search(group.neurons, neuron)) {
    group.neurons.clear();
    const std::uint64_t first = neuron - neuron % group_size_;
    for (SourceId each = first; each < std::min(first + group_size_, origin_.neurons()); ++each) {
      if (wanted_(each)) group.neurons.push_back(each);
    }
    group.lists.assign(group.neurons.size(), {});
    const auto take = [&](const ConnectionBatch& batch) {
      const bool has_doubles = grid_.has_doubles(origin_.projections[batch.type].type);
      for (std::size_t i = 0; i < batch.sources.size(); ++i) {
        if (!has_fired_[batch.sources[i]]) continue;
        const double weight = has_doubles && batch.is_double(i) ? grid_.effective_double(batch.weight(i))
                                                                : grid_.effective(batch.weights[i]);
        group.lists[batch.targets[i]].push_back(
            {batch.type, batch.port, batch.sources[i], batch.delays[i], weight});
      }
    };
    wiring_.draw(group.neurons, Detail::all, take, fired_);
  }
  return group.lists[std::ranges::lower_bound(group.neurons, neuron) - group.neurons.begin()];
}

void OriginSynapses::pass_spikes(SourceId neuron, std::span<Sums> sums) const {
  const bool counts_spikes = population_of(origin_, neuron).model->counts_spikes;
  for (const Connection& each : fired_onto(neuron)) {
    const double weight = counts_spikes ? 1 : each.weight;
    auto volley = std::ranges::lower_bound(in_flight_, each.source, {}, &Volley::source);
    for (; volley != in_flight_.end() && volley->source == each.source; ++volley) {
      const Step arrival = volley->step + each.delay;
      if (arrival <= step_) continue;
      double* planes = planes_of(arrival, weight < 0, sums[each.port]);
      for (std::uint32_t nth = 0; nth < volley->count; ++nth) grid_.add(weight, planes, 1);
    }
  }
}

void OriginSynapses::add_input(SourceId neuron, ByteReader& saved,
                               std::vector<std::vector<StepInput>>& inputs) const {
  std::vector<Sums> sums(population_of(origin_, neuron).ports);
  for (Sums& own : sums) {
    read_stored_sums(grid_, branch_.sum_keys.of_origin(), max_delay_steps, saved, [&](const StoredSum& sum) {
      planes_of(step_ + sum.ahead, sum.inhibitory, own)[sum.plane] += sum.value;
    });
  }
  if (!in_flight_.empty()) pass_spikes(neuron, sums);
  inputs.resize(sums.size());
  for (Port port = 0; port < sums.size(); ++port) add_totals(neuron, sums[port], inputs[port]);
}

void OriginSynapses::add_totals(SourceId neuron, Sums& sums, std::vector<StepInput>& inputs) const {
  std::map<Step, StepInput, std::greater<>> totals;
  for (const StepInput& input : inputs) totals[input.step] = input;
  for (auto& [arrival, planes] : sums) {
    double* inhibitory = &planes[grid_.planes()];
    double rest = 0;
    grid_.add_up({&neuron, 1}, planes.data(), inhibitory, 1, grid_.planes(), &rest);
    if (!grid_.is_exact(0, planes.front()) ||
        !grid_.is_exact(0, *inhibitory))  // No later step checks a total.
      throw InputError(overflow_message(branch_, {arrival, neuron}));
    totals.try_emplace(arrival, StepInput{arrival})
        .first->second.add(*population_of(origin_, neuron).model, planes.front(), *inhibitory, rest);
  }
  inputs.clear();
  for (const auto& [arrival, total] : totals) inputs.push_back(total);
}

}  // namespace spikemux::sim
