#include "simulator/engine/weight_samplers.hpp"

#include <algorithm>

namespace spikemux::sim {

WeightSamplers::WeightSamplers(Network& network, Workers& workers) {
  for (const Recorder& recorder : network.model().recorders) {
    const auto add = [&](const WeightSampler& sampler) {
      if (!learns(network.model().synapse_types[sampler.type])) return;
      samplers_.push_back({&recorder, find_synapses(network, workers, sampler.type, recorder.neurons)});
    };
    std::visit(Cases{add, [](const Multimeter& /*left_to_the_neurons*/) {}}, recorder.model);
  }
}

std::vector<WeightSamplers::Synapse> WeightSamplers::find_synapses(Network& network, Workers& workers,
                                                                   SynapseType type,
                                                                   const NeuronSet& targets) {
  const std::span<const SourceId> neurons = network.share().neurons();
  std::vector<std::uint8_t> is_sampled(neurons.size());  // by position
  for (std::size_t position = 0; position < neurons.size(); ++position)
    is_sampled[position] = targets.contains(neurons[position]) ? 1 : 0;
  if (std::ranges::count(is_sampled, 1) == 0) return {};

  const SynapseType row_type = network.row_types().of(type);
  const SynapseStore& store = network.stores()[row_type];
  std::vector<std::vector<Synapse>> found(workers.size());
  workers.run([&](Worker worker) {
    DeliveryBatch batch;
    network.for_own_rows(worker, row_type, [&](const Row& row) {
      const RowSpike whole = {row};
      network.unpack(worker, row_type, {&whole, 1}, batch);
      for (std::uint32_t i = 0; i < row.count; ++i) {
        if (is_sampled[batch.positions[i]] != 0)
          found[worker].push_back({neurons[batch.positions[i]], row.source, store.learned(row.first + i)});
      }
    });
  });

  std::vector<Synapse> all;
  for (const std::vector<Synapse>& some : found) all.insert(all.end(), some.begin(), some.end());
  std::ranges::sort(all, {},
                    [](const Synapse& each) { return std::tie(each.target, each.index, each.weight); });
  for (std::size_t i = 0; i < all.size(); ++i)
    all[i].index = i > 0 && all[i - 1].target == all[i].target ? all[i - 1].index + 1 : 0;
  return all;
}

std::optional<Step> WeightSamplers::first_sample(Interval steps) const {
  std::optional<Step> first;
  for (const Sampler& sampler : samplers_) {
    const std::uint64_t next = sampler.recorder->next_sample(steps.first);
    if (next <= first.value_or(steps.last)) first = next;
  }
  return first;
}

void WeightSamplers::sample(Step step, std::vector<Sample>& samples) const {
  for (const auto& [recorder, synapses] : samplers_) {
    if (!recorder->samples_in(step)) continue;
    for (const Synapse& each : synapses)
      samples.push_back({step, recorder->id, each.target, each.index, *each.weight});
  }
}

}  // namespace spikemux::sim
