#include "simulator/reference/stimuli.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim::reference {
namespace {

/// How many spikes are sent in the steps first ... last.
std::size_t spikes_within(const ListedSpikes& spikes, std::int64_t first, std::int64_t last) {
  const auto begin = std::lower_bound(spikes.steps.begin(), spikes.steps.end(), first);
  return std::upper_bound(begin, spikes.steps.end(), last) - begin;
}

}  // namespace

Stimuli::Stimuli(const Model& model, const Subset& subset)
    : model_(model), neurons_(subset.size()), stimulated_(ports_of(model) * neurons_) {
  for (const Stimulus& stimulus : model.stimuli) {
    const std::vector<SourceId> targets = subset.within(stimulus.targets.range);
    if (targets.empty()) continue;
    generators_.push_back({stimulus,
                           targets,
                           subset.position_of(targets[0]),
                           {model, stimulus, targets},
                           {model, stimulus, targets}});
  }
}

void Stimuli::add_spikes(const Generator& generator, std::uint32_t nth, double factor) {
  const double weight = factor * generator.synapses.weights[nth];
  const Stimulus& stimulus = generator.stimulus;
  Input& input = stimulated_[port_of(stimulus.receptor) * neurons_ + generator.first_position + nth];
  (weight > 0 ? input.excitatory : input.inhibitory) += weight;
}

void Stimuli::add(Generator& generator, const ListedSpikes& spikes, Step step) {
  if (spikes_within(spikes, std::int64_t{step} - generator.synapses.max_delay, step) == 0) return;
  for (std::uint32_t nth = 0; nth < generator.targets.size(); ++nth) {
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
  generator.drawn.resize(generator.targets.size());
  for (std::uint32_t nth = 0; nth < generator.targets.size(); ++nth) {
    const Stretch* rate = stretch_at(spikes.rate_hz, std::int64_t{step} - generator.synapses.delays[nth]);
    if (rate == nullptr) continue;
    Drawn& drawn = generator.drawn[nth];
    const auto counted =
        static_cast<Step>(counted_step(step, generator.synapses.delays[nth], generator.twins_delays[nth]));
    if (drawn.rate != rate || counted % block_steps == 0) {
      auto table = generator.tables.find(rate->value);
      if (table == generator.tables.end())
        table =
            generator.tables.emplace(rate->value, stimulus_counts(model_, generator.stimulus, rate->value))
                .first;
      drawn = {rate, table->second.draw(generator.targets[nth], counted / block_steps)};
    }
    add_spikes(generator, nth, drawn.counts[counted % block_steps]);
  }
}

void Stimuli::add(Generator& generator, const ModulatedSpikes& /*spikes*/, Step step) {
  const ModulatedCounts counts(model_, generator.stimulus);
  for (std::uint32_t nth = 0; nth < generator.targets.size(); ++nth)
    add_spikes(generator, nth,
               counts.draw(generator.targets[nth], step, generator.synapses.delays[nth],
                           generator.twins_delays[nth]));
}

void Stimuli::add_correlated(Generator& generator, const Current& current, Step step) {
  constexpr CorrelatedNoise::Run alone = {0, 1};
  for (std::uint32_t nth = 0; nth < generator.targets.size(); ++nth) {
    const SourceId neuron = generator.targets[nth];
    if (nth == generator.correlated.size())
      generator.correlated.emplace_back(model_, generator.stimulus, std::span(&neuron, 1),
                                        std::span(&alone, 1));
    const CurrentLevel level(current, std::int64_t{step} - generator.synapses.delays[nth] - 1);
    double amplitude = level.mean;
    generator.correlated[nth].add({&level.noise_draw, 1}, {&amplitude, 1});
    stimulated_[generator.first_position + nth].current += amplitude * generator.synapses.weights[nth];
  }
}

void Stimuli::add(Generator& generator, const Current& current, Step step) {
  if (current.is_correlated()) return add_correlated(generator, current, step);
  generator.noise.resize(generator.targets.size());
  for (std::uint32_t nth = 0; nth < generator.targets.size(); ++nth) {
    const CurrentLevel level(current, std::int64_t{step} - generator.synapses.delays[nth] - 1);
    Noise& noise = generator.noise[nth];
    if (level.noise_draw != 0 && level.noise_draw != noise.draw) {
      Sites site;
      site.size = 1;
      site.neurons[0] = generator.targets[nth];
      site.counters[0] = level.noise_draw;
      site.pad();
      Column<double> value;
      draw_noise(model_, generator.stimulus, site, value);
      noise = {level.noise_draw, value[0]};
    }
    const double amplitude = level.mean + (level.noise_draw != 0 ? current.std * noise.value : 0);
    stimulated_[generator.first_position + nth].current += amplitude * generator.synapses.weights[nth];
  }
}

std::span<const StimulusInput> Stimuli::input_at(Step step) {
  if (std::exchange(step_, step) == step) return stimulated_;
  std::fill(stimulated_.begin(), stimulated_.end(), StimulusInput{});
  for (Generator& generator : generators_)
    std::visit([&](const auto& signal) { add(generator, signal, step); }, generator.stimulus.signal);
  return stimulated_;
}

}  // namespace spikemux::sim::reference
