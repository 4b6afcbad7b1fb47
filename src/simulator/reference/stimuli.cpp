#include "simulator/reference/stimuli.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/dynamics/stimulus_draws.hpp"

namespace spikemux::sim::reference {
namespace {

/// How many spikes a spike_generator sends at the steps first ... last.
std::size_t listed_spikes(const Stimulus& stimulus, std::int64_t first, std::int64_t last) {
  const std::vector<Step>& steps = stimulus.spike_steps;
  const auto begin =
      std::lower_bound(steps.begin(), steps.end(), std::max<std::int64_t>(first, stimulus.start + 1));
  return std::upper_bound(begin, steps.end(), std::min<std::int64_t>(last, stimulus.stop)) - begin;
}

}  // namespace

std::vector<SourceId> all_of(NeuronRange range) {
  std::vector<SourceId> neurons(range.size);
  std::iota(neurons.begin(), neurons.end(), range.first);
  return neurons;
}

Stimuli::Stimuli(const Model& model) : stimulated_(model.neurons()) {
  for (const Population& population : model.populations)
    is_parrot_.insert(is_parrot_.end(), population.neurons.size, population.model->counts_spikes);
  for (std::uint32_t index = 0; index < model.stimuli.size(); ++index) {
    const std::vector<SourceId> targets = all_of(model.stimuli[index].targets);
    const std::vector<Step> delays = stimulus_delays(model, index, targets);
    generators_.push_back({model.stimuli[index],
                           stimulus_weights(model, index, targets),
                           delays,
                           *std::max_element(delays.begin(), delays.end()),
                           stimulus_counts(model, index),
                           {}});
  }
}

void Stimuli::add_stimulus(Generator& generator, Step step) {
  const Stimulus& stimulus = generator.stimulus;
  const bool random = stimulus.kind == Stimulus::Kind::poisson_generator;
  if (!random && listed_spikes(stimulus, std::int64_t{step} - generator.max_delay, step) == 0) return;
  if (random && (step == 1 || step % block_steps == 0)) {
    generator.drawn.resize(stimulus.targets.size);
    for (std::uint32_t i = 0; i < stimulus.targets.size; ++i) {
      generator.drawn[i] = generator.poisson.draw(stimulus.targets.first + i, step / block_steps);
    }
  }
  std::size_t listed = 0;
  for (std::uint32_t i = 0; i < stimulus.targets.size; ++i) {
    const std::int64_t sent = std::int64_t{step} - generator.delays[i];
    if (random && (sent - 1 <= stimulus.start || sent - 1 > stimulus.stop)) continue;
    if (!random && (i == 0 || generator.delays[i] != generator.delays[i - 1]))
      listed = listed_spikes(stimulus, sent, sent);
    const auto count = static_cast<double>(random ? generator.drawn[i][step % block_steps] : listed);
    const SourceId target = stimulus.targets.first + i;
    const double weight = is_parrot_[target] ? 1 : generator.weights[i];
    (weight > 0 ? stimulated_[target].excitatory : stimulated_[target].inhibitory) += count * weight;
  }
}

std::span<const StimulusInput> Stimuli::input_at(Step step) {
  std::fill(stimulated_.begin(), stimulated_.end(), StimulusInput{});
  for (Generator& generator : generators_) add_stimulus(generator, step);
  return stimulated_;
}

}  // namespace spikemux::sim::reference
