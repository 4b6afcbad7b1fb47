#include "simulator/reference/recorders.hpp"

#include <algorithm>

namespace spikemux::sim::reference {
namespace {

std::vector<Recorders::Synapses> weights_onto(const Model& model, const InputGrid& grid, Adjacency& adjacency,
                                              SynapseType type, const NeuronSet& targets) {
  std::vector<Recorders::Synapses> lists(targets.size());
  if (!learns(model.synapse_types[type])) return lists;
  for (SourceId source = 0; source < model.neurons(); ++source) {
    const SynapseState* state = adjacency.states_of(source);
    for (const Synapse& synapse : adjacency.synapses_of(source)) {
      if (!has_state(model, grid, synapse.type)) continue;
      if (synapse.type == type && targets.contains(synapse.target))
        lists[targets.position_of(synapse.target)].emplace_back(&synapse, state);
      ++state;
    }
  }
  return lists;
}

}  // namespace

Recorders::Recorders(const Model& model, const InputGrid& grid, Network& network)
    : model_(model), network_(network) {
  for (const Recorder& recorder : model.recorders) {
    auto& lists = weights_.emplace_back();
    if (const auto* sampler = std::get_if<WeightSampler>(&recorder.model))
      lists = weights_onto(model, grid, network.adjacency(), sampler->type, recorder.neurons);
  }
}

std::span<const Sample> Recorders::sample(Step step, bool is_held) {
  samples_.clear();
  for (std::size_t position = 0; position < model_.recorders.size(); ++position) {
    const Recorder& recorder = model_.recorders[position];
    if (std::holds_alternative<WeightRecorder>(recorder.model)) continue;
    const bool is_open = recorder.start < step && step <= recorder.stop;
    if (step % recorder.interval != 0 ||
        !(is_open || (is_held && std::holds_alternative<Multimeter>(recorder.model))))
      continue;
    for (std::size_t nth = 0; nth < recorder.neurons.size(); ++nth) {
      const SourceId neuron = recorder.neurons[nth];
      std::uint32_t index = 0;
      const auto add = [&](double value) { samples_.push_back({step, recorder.id, neuron, index++, value}); };
      std::visit(Cases{[&](const Multimeter& meter) {
                         for (const Recordable* what : meter.recordables)
                           add(network_.neurons().read(neuron, *what));
                       },
                       [](const WeightRecorder& /*left_to_the_network*/) {},
                       [&](const WeightSampler& /*sampler*/) {
                         for (const auto& [synapse, state] : weights_[position][nth])
                           add(network_.present_weight(*synapse, *state));
                       }},
                 recorder.model);
    }
  }
  std::sort(samples_.begin(), samples_.end());
  return samples_;
}

}  // namespace spikemux::sim::reference
