#include "simulator/dynamics/stimulus_draws.hpp"

#include <algorithm>

#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {

std::vector<double> stimulus_weights(const Model& model, std::uint32_t index,
                                     std::span<const SourceId> targets) {
  std::vector<double> weights(targets.size());
  draw(model.stimuli[index].weight, {model.seed, Purpose::stimulus_weight, index}, targets, weights);
  return weights;
}

std::vector<Step> stimulus_delays(const Model& model, std::uint32_t index,
                                  std::span<const SourceId> targets) {
  std::vector<double> delays_ms(targets.size());
  draw(model.stimuli[index].delay_ms, {model.seed, Purpose::stimulus_delay, index}, targets, delays_ms);
  std::vector<Step> delays(targets.size());
  std::transform(delays_ms.begin(), delays_ms.end(), delays.begin(), [&](double ms) {
    return static_cast<Step>(std::clamp<double>(delay_in_steps(ms, model.step_ms), 1, max_step));
  });
  return delays;
}

PoissonCounts stimulus_counts(const Model& model, std::uint32_t index) {
  return {{model.seed, Purpose::stimulus_spikes, index}, model.stimuli[index].rate_hz * model.step_ms / 1000};
}

}  // namespace spikemux::sim
