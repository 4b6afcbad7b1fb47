#include "simulation/model.hpp"

#include <utility>

namespace spikemux::simulation {

Model Model::draw(Chance& chance) {
  Model model;
  model.seed = chance.bits();
  model.neurons = chance.pick<SourceId>({2, 11, 31, 31, 67, 131});
  model.in_degree = chance.pick({1, 2, 5});
  model.fires_one_in = chance.pick({3, 10, 10, 200});
  model.interval_steps = chance.between(1, Neuron::max_delay);
  model.last_step = chance.between(4 * model.interval_steps, 40 * model.interval_steps);
  model.burst_step = chance.between(1, model.last_step);
  // Rarely, enough to split frames and files into pieces, and to send the record off between checkpoints.
  model.burst_spikes = chance.one_in(300) ? 270'000 : 3;
  model.padding_bytes = chance.one_in(50) ? 200'000 : chance.below(100);
  model.is_replayable = mix(model.seed + 1) % 2 == 0;
  return model;
}

std::uint32_t Model::update(Neuron& neuron, SourceId id, Step step) const {
  neuron.state = mix(neuron.state + std::exchange(neuron.input[step % Neuron::max_delay], 0));
  if (is_changed_in(step)) neuron.learned += mix(step + id);
  if (step == burst_step) return id == 0 ? burst_spikes : 1;
  return neuron.state % fires_one_in == 0 ? 1 : 0;
}

Digest Model::deliver(Neuron& target, SourceId target_id, Spike spike) const {
  target.input[(spike.step + interval_steps) % Neuron::max_delay] += digest_of(spike);
  learn(target, spike);
  return mix(digest_of(spike) + target_id);
}

std::vector<SourceId> Model::sources_of(SourceId target) const {
  std::vector<SourceId> sources(in_degree);
  for (unsigned i = 0; i < in_degree; ++i) sources[i] = mix(mix(seed + target) + i) % neurons;
  return sources;
}

RecordPolicy Model::record_policy() const {
  if (!has_long_record) return {};
  return {.check_period = std::chrono::seconds(20 + mix(seed + 2) % 200),
          .check_bytes_per_second = 1000U << mix(seed + 3) % 10,
          .newest_bytes = mix(seed + 4) % 2 == 0 ? 0 : RecordPolicy().newest_bytes,
          .head_bytes = mix(seed + 5) % 300,
          .stripe_bytes = mix(seed + 6) % 300};
}

Reference::Reference(const Model& model)
    : states_(model.last_step + 1), spikes_(model.last_step + 1), totals_(model.last_step + 1, Totals(2)) {
  std::vector<Neuron> neurons;
  std::vector<std::vector<SourceId>> targets(model.neurons);
  for (SourceId id = 0; id < model.neurons; ++id) {
    states_[0].push_back(neurons.emplace_back(model.initial(id)).digest());
    for (const SourceId source : model.sources_of(id)) targets[source].push_back(id);
  }
  for (Step step = 1; step <= model.last_step; ++step) {
    for (SourceId id = 0; id < model.neurons; ++id) {
      record_.insert(record_.end(), model.update(neurons[id], id, step), {step, id});
    }
    spikes_[step] = record_.size();
    Totals& totals = totals_[step] = totals_[step - 1];
    for (const Spike spike : std::span(record_).subspan(spikes_[step - 1])) {
      totals[0] += targets[spike.source].size();
      for (const SourceId id : targets[spike.source]) totals[1] += model.deliver(neurons[id], id, spike);
    }
    for (const Neuron& neuron : neurons) states_[step].push_back(neuron.digest());
  }
}

}  // namespace spikemux::simulation
