#include "simulator/engine/state/origin_synapses.hpp"

#include <algorithm>

#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/engine/state/stored_input.hpp"
#include "simulator/model/branches/lineage.hpp"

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
      scales_(scales_learned_weights(*branch.origin)),
      wiring_(apart_, wanted,
              [&](SynapseType type) { return scales_ && learns(apart_.synapse_types[type]); }),
      in_flight_(origin_, grid_, wanted, std::move(in_flight)) {}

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

void OriginSynapses::add_input(SourceId neuron, ByteReader& saved,
                               std::vector<std::vector<StepInput>>& inputs) const {
  const Population& population = population_of(origin_, neuron);
  std::vector<Sums> sums(population.ports);
  for (Sums& own : sums) {
    read_stored_sums(grid_, branch_.sum_keys.of_origin(), *population.model, max_delay_steps, saved,
                     [&](const StoredSum& sum) {
                       planes_of(step_ + sum.ahead, sum.inhibitory, own)[sum.plane] += sum.value;
                     });
  }
  // Only a model without learning has spikes in flight in a whole checkpoint.
  in_flight_.pass(neuron, step_, {}, [&](Port port, Step arrival, double weight) {
    grid_.add(weight, planes_of(arrival, weight < 0, sums[port]), 1);
  });
  inputs.resize(sums.size());
  for (Port port = 0; port < sums.size(); ++port) add_totals(neuron, sums[port], inputs[port]);
}

void OriginSynapses::add_totals(SourceId neuron, Sums& sums, std::vector<StepInput>& inputs) const {
  const NeuronModel& model = *population_of(origin_, neuron).model;
  std::map<Step, StepInput, std::greater<>> totals;
  for (const StepInput& input : inputs) totals[input.step] = input;
  for (auto& [arrival, planes] : sums) {
    double* inhibitory = &planes[grid_.planes()];
    double rest = 0;
    grid_.add_up({&neuron, 1}, planes.data(), inhibitory, 1, grid_.planes(), &rest);
    // No later step checks a total.
    if (has_limited_sums(model) && !(grid_.is_exact(0, planes.front()) && grid_.is_exact(0, *inhibitory)))
      throw InputError(overflow_message(branch_, {arrival, neuron}));
    totals.try_emplace(arrival, StepInput{arrival})
        .first->second.add(model, planes.front(), *inhibitory, rest);
  }
  inputs.clear();
  for (const auto& [arrival, total] : totals) inputs.push_back(total);
}

}  // namespace spikemux::sim
