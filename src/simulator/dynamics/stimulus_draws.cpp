#include "simulator/dynamics/stimulus_draws.hpp"

#include <algorithm>

#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"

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

}  // namespace

StimulusSynapses::StimulusSynapses(const Model& model, const Stimulus& stimulus,
                                   std::span<const SourceId> targets)
    : weights(targets.size(), 1), delays(targets.size()) {
  if (targets.empty()) return;
  if (!population_of(model, targets.front()).model->counts_spikes) {
    draw(stimulus.weight, {model.seed, Purpose::stimulus_weight, stimulus.stream}, targets, weights);
    take_listed(stimulus, stimulus.listed_weights, targets, weights);
  }
  std::vector<double> delays_ms(targets.size());
  draw(stimulus.delay_ms, {model.seed, Purpose::stimulus_delay, stimulus.stream}, targets, delays_ms);
  take_listed(stimulus, stimulus.listed_delays_ms, targets, delays_ms);
  for (std::size_t i = 0; i < targets.size(); ++i) {
    if (!stimulus.targets.contains(targets[i])) weights[i] = 0;
    delays[i] =
        static_cast<Step>(std::clamp<double>(delay_in_steps(delays_ms[i], model.step_ms), 1, max_step));
    min_delay = std::min(min_delay, delays[i]);
    max_delay = std::max(max_delay, delays[i]);
  }
}

PoissonCounts stimulus_counts(const Model& model, const Stimulus& stimulus, double rate_hz) {
  return {{model.seed, Purpose::stimulus_spikes, stimulus.stream}, rate_hz * model.step_ms / 1000};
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
  if (current.std == 0) return;
  noise_draw = static_cast<std::uint32_t>(sent - (sent - stretch.first) % current.noise_steps);
  last = std::min(last, std::int64_t{noise_draw} + current.noise_steps - 1);
}

void draw_noise(const Model& model, const Stimulus& stimulus, const Sites& sites, Column<double>& values) {
  const RandomKey key = {model.seed, Purpose::stimulus_noise, stimulus.stream};
  std::array<Column<std::uint32_t>, 4> words;
  random_words(key, sites, words);
  draw({.kind = Distribution::Kind::normal, .mean = 0, .std = 1}, key, sites, words[0], values);
}

}  // namespace spikemux::sim
