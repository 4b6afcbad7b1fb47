#include "simulator/model/stimulus_values.hpp"

#include <algorithm>

#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

/// The stimulus's own targets get their `listed` values, if there are any.
std::vector<double> values_of(const Model& model, const Stimulus& stimulus, const Distribution& distribution,
                              Purpose purpose, std::span<const double> listed,
                              std::span<const SourceId> targets) {
  std::vector<double> values(targets.size());
  draw(distribution, distribution.draws ? RandomKey{model.seed} : stimulus_key(model, stimulus, purpose),
       targets, values);
  for (std::size_t i = 0; !listed.empty() && i < targets.size(); ++i) {
    if (stimulus.targets.contains(targets[i])) values[i] = listed[stimulus.targets.position_of(targets[i])];
  }
  return values;
}

}  // namespace

RandomKey stimulus_key(const Model& model, const Stimulus& stimulus, Purpose purpose) {
  return RandomKey{model.seed, purpose, stimulus.stream}.with_draws(stimulus.draws);
}

std::vector<double> weights_of(const Model& model, const Stimulus& stimulus,
                               std::span<const SourceId> targets) {
  return values_of(model, stimulus, stimulus.weight, Purpose::stimulus_weight, stimulus.listed_weights,
                   targets);
}

std::vector<Step> delays_of(const Model& model, const Stimulus& stimulus, std::span<const SourceId> targets) {
  const std::vector<double> delays_ms = values_of(model, stimulus, stimulus.delay_ms, Purpose::stimulus_delay,
                                                  stimulus.listed_delays_ms, targets);
  std::vector<Step> delays(targets.size());
  std::ranges::transform(delays_ms, delays.begin(), [&](double ms) {
    return static_cast<Step>(std::clamp<double>(delay_in_steps(ms, model.step_ms), 1, max_step));
  });
  return delays;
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

}  // namespace spikemux::sim
