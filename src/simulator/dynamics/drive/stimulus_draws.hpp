// What is random about a stimulus.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/drive/poisson.hpp"
#include "simulator/model/stimulus_values.hpp"

namespace spikemux::sim {

/// The draws of a current count their steps from this one.
Step first_noise_step(const Stimulus& stimulus);

/// Some ascending neurons within a stimulus's range, and their synapses from it.
struct StimulusSynapses {
  StimulusSynapses(const Model& model, const Stimulus& stimulus, std::span<const SourceId> targets);

  std::vector<double> weights;  ///< 0 for a neuron that is not selected; else 1 for a parrot.
  std::vector<Step> delays;
  Step min_delay = max_step;
  Step max_delay = 0;
};

/// The step whose Poisson count arrives in `step`. It is the same unless a twin's delay counts, so that
/// targets with different delays can be drawn together.
inline std::int64_t counted_step(std::int64_t step, Step delay, std::optional<Step> twins_delay) {
  return step - delay + twins_delay.value_or(delay);
}

/// The counts at one rate, by counted_step().
PoissonCounts stimulus_counts(const Model& model, const Stimulus& stimulus, double rate_hz);

/// What a current sends from one step on.
struct CurrentLevel {
  CurrentLevel(const Current& current, std::int64_t sent);

  double mean = 0;
  std::uint32_t noise_draw = 0;  ///< The step in which the noise was drawn; 0 if there is none.
  std::int64_t last = max_step;  ///< It holds at least until this step.
};

/// Standard normal numbers, one for each neuron and its CurrentLevel::noise_draw.
void draw_noise(const Model& model, const Stimulus& stimulus, const Sites& sites, Column<double>& values);

}  // namespace spikemux::sim
