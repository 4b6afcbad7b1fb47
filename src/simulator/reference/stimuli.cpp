#include "simulator/reference/stimuli.hpp"

#include <algorithm>
#include <numeric>

namespace spikemux::sim::reference {
namespace {

/// How many spikes are sent in the steps first ... last.
std::size_t spikes_within(const ListedSpikes& spikes, std::int64_t first, std::int64_t last) {
  const auto begin = std::lower_bound(spikes.steps.begin(), spikes.steps.end(), first);
  return std::upper_bound(begin, spikes.steps.end(), last) - begin;
}

}  // namespace

std::vector<SourceId> all_of(NeuronRange range) {
  std::vector<SourceId> neurons(range.size);
  std::iota(neurons.begin(), neurons.end(), range.first);
  return neurons;
}

Stimuli::Stimuli(const Model& model) : model_(model), stimulated_(ports_of(model) * model.neurons()) {
  for (const Stimulus& stimulus : model.stimuli)
    generators_.push_back({stimulus, {model, stimulus, all_of(stimulus.targets.range)}});
}

void Stimuli::add_spikes(const Generator& generator, std::uint32_t nth, double factor) {
  const double weight = factor * generator.synapses.weights[nth];
  const Stimulus& stimulus = generator.stimulus;
  Input& input =
      stimulated_[port_of(stimulus.receptor) * model_.neurons() + stimulus.targets.range.first + nth];
  (weight > 0 ? input.excitatory : input.inhibitory) += weight;
}

void Stimuli::add(Generator& generator, const ListedSpikes& spikes, Step step) {
  if (spikes_within(spikes, std::int64_t{step} - generator.synapses.max_delay, step) == 0) return;
  for (std::uint32_t nth = 0; nth < generator.stimulus.targets.range.size; ++nth) {
    const std::int64_t sent = std::int64_t{step} - generator.synapses.delays[nth];
    const std::size_t count = spikes_within(spikes, sent, sent);
    if (spikes.factors.empty()) {
      add_spikes(generator, nth, static_cast<double>(count));
      continue;
    }
    const std::size_t before = spikes_within(spikes, 0, sent - 1);
    for (std::size_t i = before; i < before + count; ++i) add_spikes(generator, nth, spikes.factors[i]);
  }
}

void Stimuli::add(Generator& generator, const PoissonSpikes& spikes, Step step) {
  const NeuronRange range = generator.stimulus.targets.range;
  generator.drawn.resize(range.size);
  for (std::uint32_t nth = 0; nth < range.size; ++nth) {
    const Stretch* rate = stretch_at(spikes.rate_hz, std::int64_t{step} - generator.synapses.delays[nth]);
    if (rate == nullptr) continue;
    Drawn& drawn = generator.drawn[nth];
    if (drawn.rate != rate || step % block_steps == 0) {
      auto table = generator.tables.find(rate->value);
      if (table == generator.tables.end())
        table =
            generator.tables.emplace(rate->value, stimulus_counts(model_, generator.stimulus, rate->value))
                .first;
      drawn = {rate, table->second.draw(range.first + nth, step / block_steps)};
    }
    add_spikes(generator, nth, drawn.counts[step % block_steps]);
  }
}

void Stimuli::add(Generator& generator, const ModulatedSpikes& /*spikes*/, Step step) {
  const ModulatedCounts counts(model_, generator.stimulus);
  const NeuronRange range = generator.stimulus.targets.range;
  for (std::uint32_t nth = 0; nth < range.size; ++nth)
    add_spikes(generator, nth, counts.draw(range.first + nth, step, generator.synapses.delays[nth]));
}

void Stimuli::add_correlated(Generator& generator, const Current& current, Step step) {
  const NeuronRange range = generator.stimulus.targets.range;
  constexpr CorrelatedNoise::Run alone = {0, 1};
  for (std::uint32_t nth = 0; nth < range.size; ++nth) {
    const SourceId neuron = range.first + nth;
    if (nth == generator.correlated.size())
      generator.correlated.emplace_back(model_, generator.stimulus, std::span(&neuron, 1),
                                        std::span(&alone, 1));
    const CurrentLevel level(current, std::int64_t{step} - generator.synapses.delays[nth] - 1);
    double amplitude = level.mean;
    generator.correlated[nth].add({&level.noise_draw, 1}, {&amplitude, 1});
    stimulated_[neuron].current += amplitude * generator.synapses.weights[nth];
  }
}

void Stimuli::add(Generator& generator, const Current& current, Step step) {
  if (current.is_correlated()) return add_correlated(generator, current, step);
  const NeuronRange range = generator.stimulus.targets.range;
  generator.noise.resize(range.size);
  for (std::uint32_t nth = 0; nth < range.size; ++nth) {
    const CurrentLevel level(current, std::int64_t{step} - generator.synapses.delays[nth] - 1);
    Noise& noise = generator.noise[nth];
    if (level.noise_draw != 0 && level.noise_draw != noise.draw) {
      Sites site;
      site.size = 1;
      site.neurons[0] = range.first + nth;
      site.counters[0] = level.noise_draw;
      site.pad();
      Column<double> value;
      draw_noise(model_, generator.stimulus, site, value);
      noise = {level.noise_draw, value[0]};
    }
    const double amplitude = level.mean + (level.noise_draw != 0 ? current.std * noise.value : 0);
    stimulated_[range.first + nth].current += amplitude * generator.synapses.weights[nth];
  }
}

std::span<const StimulusInput> Stimuli::input_at(Step step) {
  std::fill(stimulated_.begin(), stimulated_.end(), StimulusInput{});
  for (Generator& generator : generators_)
    std::visit([&](const auto& signal) { add(generator, signal, step); }, generator.stimulus.signal);
  return stimulated_;
}

}  // namespace spikemux::sim::reference
