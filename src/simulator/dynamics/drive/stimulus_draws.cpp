#include "simulator/dynamics/drive/stimulus_draws.hpp"

#include <algorithm>

#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

/// Gives the stimulus's own targets their listed values, if there are any.
void take_listed(const Stimulus& stimulus, std::span<const double> listed, std::span<const SourceId> neurons,
                 std::span<double> values) {
  if (listed.empty()) return;
  for (std::size_t i = 0; i < neurons.size(); ++i) {
    if (stimulus.targets.contains(neurons[i])) values[i] = listed[stimulus.targets.position_of(neurons[i])];
  }
}

void draw_for_targets(const Model& model, const Stimulus& stimulus, const Distribution& distribution,
                      Purpose purpose, std::span<const SourceId> targets, std::span<double> values) {
  draw(distribution, distribution.draws ? RandomKey{model.seed} : stimulus_key(model, stimulus, purpose),
       targets, values);
}

std::vector<Step> delays_of(const Model& model, const Stimulus& stimulus, std::span<const SourceId> targets) {
  std::vector<double> delays_ms(targets.size());
  draw_for_targets(model, stimulus, stimulus.delay_ms, Purpose::stimulus_delay, targets, delays_ms);
  take_listed(stimulus, stimulus.listed_delays_ms, targets, delays_ms);
  std::vector<Step> delays(targets.size());
  std::ranges::transform(delays_ms, delays.begin(), [&](double ms) {
    return static_cast<Step>(std::clamp<double>(delay_in_steps(ms, model.step_ms), 1, max_step));
  });
  return delays;
}

Step first_step_of(const Stimulus& stimulus) { return stimulus.draws.value_or(Draws()).first_step; }

}  // namespace

RandomKey stimulus_key(const Model& model, const Stimulus& stimulus, Purpose purpose) {
  return RandomKey{model.seed, purpose, stimulus.stream}.with_draws(stimulus.draws);
}

Step first_noise_step(const Stimulus& stimulus) {
  // No current is sent in step 0, so one that starts there has its first draw in step 1.
  return stimulus.draws ? std::max<Step>(first_step_of(stimulus), stimulus.settings.start == 0 ? 1 : 0) : 0;
}

StimulusSynapses::StimulusSynapses(const Model& model, const Stimulus& stimulus,
                                   std::span<const SourceId> targets)
    : weights(targets.size(), 1), delays(delays_of(model, stimulus, targets)) {
  if (targets.empty()) return;
  if (!population_of(model, targets.front()).model->counts_spikes) {
    draw_for_targets(model, stimulus, stimulus.weight, Purpose::stimulus_weight, targets, weights);
    take_listed(stimulus, stimulus.listed_weights, targets, weights);
  }
  for (std::size_t i = 0; i < targets.size(); ++i) {
    if (!stimulus.targets.contains(targets[i])) weights[i] = 0;
    min_delay = std::min(min_delay, delays[i]);
    max_delay = std::max(max_delay, delays[i]);
  }
}

TwinsDelays::TwinsDelays(const Model& model, const Stimulus& stimulus, std::span<const SourceId> targets) {
  if (stimulus.earlier_twins.empty() || targets.empty()) return;
  const auto first_of = [](const Stimulus& twin) { return twin.draws.value_or(Draws()).first_neuron; };
  delays_ = delays_of(model, stimulus, targets);
  for (auto nth = stimulus.earlier_twins.size(); nth-- > 0;) {
    const Stimulus& twin = *stimulus.earlier_twins[nth];
    std::vector<SourceId> counterparts(targets.begin(), targets.end());
    for (SourceId& each : counterparts) each += first_of(twin) - first_of(stimulus);
    const std::vector<Step> delays = delays_of(model, twin, counterparts);
    for (std::size_t i = 0; i < delays.size(); ++i) {
      if (twin.targets.contains(counterparts[i])) delays_[i] = delays[i];
    }
  }
  if (std::ranges::min(delays_) == std::ranges::max(delays_)) delays_ = std::vector{delays_.front()};
}

PoissonCounts stimulus_counts(const Model& model, const Stimulus& stimulus, double rate_hz) {
  return {stimulus_key(model, stimulus, Purpose::stimulus_spikes), rate_hz * model.step_ms / 1000,
          first_step_of(stimulus)};
}

CurrentLevel::CurrentLevel(const Current& current, std::int64_t sent) {
  const std::span<const Stretch> rest = from_step(current.mean, sent);
  if (rest.empty()) return;
  const Stretch& stretch = rest.front();
  if (sent < stretch.first) {
    last = stretch.first - 1;
    return;
  }
  mean = stretch.value;
  last = stretch.last;
  if (current.wave.amplitude != 0) {
    mean += current.wave.amplitude * math::sin_turns(current.wave.turns_at(sent));
    last = sent;
  }
  if (!current.has_noise()) return;
  noise_draw = static_cast<std::uint32_t>(sent - (sent - stretch.first) % current.noise_steps);
  last = std::min(last, std::int64_t{noise_draw} + current.noise_steps - 1);
}

void draw_noise(const Model& model, const Stimulus& stimulus, const Sites& sites, Column<double>& values) {
  const Step first_step = first_noise_step(stimulus);
  Sites own;
  own.size = sites.size;
  for (std::size_t i = 0; i < sites.size; ++i) {
    own.neurons[i] = sites.neurons[i];
    own.counters[i] = sites.counters[i] - first_step;
  }
  own.pad();
  draw_normal(stimulus_key(model, stimulus, Purpose::stimulus_noise), own, values);
}

}  // namespace spikemux::sim
