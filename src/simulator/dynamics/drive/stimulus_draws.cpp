#include "simulator/dynamics/drive/stimulus_draws.hpp"

#include <algorithm>

#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

Step first_step_of(const Stimulus& stimulus) { return stimulus.draws.value_or(Draws()).first_step; }

}  // namespace

Step first_noise_step(const Stimulus& stimulus) {
  // No current is sent in step 0, so one that starts there has its first draw in step 1.
  return stimulus.draws ? std::max<Step>(first_step_of(stimulus), stimulus.settings.start == 0 ? 1 : 0) : 0;
}

StimulusSynapses::StimulusSynapses(const Model& model, const Stimulus& stimulus,
                                   std::span<const SourceId> targets)
    : weights(targets.size(), 1), delays(delays_of(model, stimulus, targets)) {
  if (targets.empty()) return;
  if (!population_of(model, targets.front()).model->counts_spikes)
    weights = weights_of(model, stimulus, targets);
  for (std::size_t i = 0; i < targets.size(); ++i) {
    if (!stimulus.targets.contains(targets[i])) weights[i] = 0;
    min_delay = std::min(min_delay, delays[i]);
    max_delay = std::max(max_delay, delays[i]);
  }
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
