// An item has a neuron's learned weights, its state and its pending sums. Then come either its spikes in
// flight, or its traces as a source and its spikes as a target.
#include "simulator/engine/state/branch_items.hpp"

#include <algorithm>

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/engine/state/stored_input.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/replay/stored_neuron.hpp"

namespace spikemux::sim {

bool BranchItems::are_needed(const Model& model, Step step) {
  return model.origin && step == model.origin->step;
}

BranchItems::BranchItems(const Model& model, const Placement& placement, Communicator& communicator,
                         ItemReader& saved)
    : model_(model), saved_(saved), has_traces_(!spikes_give_input(model.origin->model)) {
  const OriginModel& origin = *model.origin;
  if (model.rewirings != origin.model.rewirings)
    rewired_.emplace(origin.model, model, placement, communicator.rank());
  if (!rewired_ && std::ranges::all_of(origin.scalings, std::ranges::empty) &&
      !types_change_the_grid(origin.model, model))
    return;
  const auto is_own = [placement, rank = communicator.rank()](SourceId neuron) {
    return placement.rank_of(neuron) == rank;
  };
  synapses_.emplace(model, is_own,
                    has_traces_ ? std::vector<Volley>() : gather_spikes_in_flight(placement, communicator));
}

std::vector<Volley> BranchItems::gather_spikes_in_flight(const Placement& placement,
                                                         Communicator& communicator) {
  const Step now = model_.origin->step;
  SpikesInFlight own(model_.origin->model, 1);
  own.restart(max_delay_steps);
  Bytes item;
  for (std::uint32_t nth = 0;
       nth < placement.count_below(communicator.rank(), model_.origin->model.neurons()); ++nth) {
    const SourceId id = placement.source_at(communicator.rank(), nth);
    saved_.read(id, item);
    ByteReader in(StoredNeuron(model_.origin->model, id, item).in_flight);
    if (!in.empty()) own.load(0, id, now, in);
  }
  return all_volleys(communicator, own.list(now));
}

void BranchItems::read(SourceId neuron, Bytes& item) {
  item.clear();
  ByteWriter out(item);
  if (neuron >= model_.origin->model.neurons()) return write_new_neuron(neuron, out);
  Bytes saved;
  saved_.read(neuron, saved);
  ByteReader in(saved);

  std::vector<double> learned = in.array<double>();
  if (synapses_) synapses_->scale(neuron, learned);
  if (rewired_) learned = rewired_->weights(neuron, std::move(learned));
  out.array(learned);

  const NeuronShape shape = population_of(model_, neuron).shape();
  SavedNeuron state = SavedNeuron::read(shape, in);
  if (shape.variables() > 0) set_neuron(neuron, state);
  if (synapses_) synapses_->add_input(neuron, in, state.inherited);
  state.write(shape, out);

  synapses_ ? StoredInput::save_nothing(shape.ports, out) : out.raw(take_pending_input(shape.ports, in));
  if (!spikes_give_input(model_)) copy_traces(neuron, in, out);
  if (is_transmitter(model_.origin->model, neuron)) out.array(in.view());
  if (rewired_ && rewired_->begins_to_keep_spikes(neuron)) out.varint(0);
  if (has_traces_ || !synapses_) out.raw(in.rest());
}

/// One that a script has just created. All projections onto it are dormant.
void BranchItems::write_new_neuron(SourceId id, ByteWriter& out) const {
  const Population& population = population_of(model_, id);
  const NeuronShape shape = population.shape();
  out.array(std::span<const double>());
  SavedNeuron state;
  if (shape.variables() > 0) {
    NeuronSetup setup = std::move(set_up_neurons(model_, population, {&id, 1}).front());
    state = {std::move(setup.state), setup.coefficients[coefficient::resting]};
  }
  state.write(shape, out);
  StoredInput::save_nothing(shape.ports, out);
  if (!spikes_give_input(model_)) out.varint(0);  // traces
  if (rewired_.value().begins_to_keep_spikes(id)) out.varint(0);
}

void BranchItems::set_neuron(SourceId id, SavedNeuron& neuron) const {
  const OriginModel& origin = *model_.origin;
  const std::size_t population = find_population(model_.populations, id);
  const auto setup_in = [&](const Model& model) {
    return set_up_neurons(model, model.populations[population], {&id, 1}).front();
  };
  if (!neuron.resting) neuron.resting = setup_in(origin.model).coefficients[coefficient::resting];
  for (const Recordable& recordable : model_.populations[population].model->recordables) {
    if (!origin.restarts.contains({"population", population, std::string(recordable.name)})) continue;
    const NeuronSetup setup = setup_in(model_);
    neuron.set_resting(setup.coefficients[coefficient::resting]);
    neuron.variables[recordable.variable] = setup.state[recordable.variable];
  }
}

/// A source that has not fired has none, and starts from the branch's initial values anyway.
void BranchItems::copy_traces(SourceId neuron, ByteReader& in, ByteWriter& out) const {
  auto traces = has_traces_ ? read_traces(model_, in) : RewiredItems::Traces();
  if (rewired_) traces = rewired_->traces(neuron, traces);
  out.varint(traces.size());
  for (auto& [type, trace] : traces) {
    if (const auto* synapse = std::get_if<Tsodyks2Synapse>(&model_.synapse_types[type].model)) {
      if (model_.origin->restarts.contains({"synapse_type", type, "u"})) trace.first = synapse->u;
      if (model_.origin->restarts.contains({"synapse_type", type, "x"})) trace.second = synapse->x;
    }
    write_trace(type, trace, out);
  }
}

}  // namespace spikemux::sim
