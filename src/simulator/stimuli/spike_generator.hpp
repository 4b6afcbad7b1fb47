// Spikes at listed times, the same for every target.
#pragma once

#include <array>

#include "simulator/stimuli/stimulus_model.hpp"

namespace spikemux::sim {

struct SpikeGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "spike_generator";
  static constexpr StimulusParameter spike_times = {"spike_times", Form::spike_times};
  static constexpr StimulusParameter spike_weights = {"spike_weights", Form::factors};
  static constexpr std::array parameters = {spike_times, spike_weights};

  static ListedSpikes signal(const StimulusSettings& settings) {
    ListedSpikes spikes;
    const std::span<const double> steps = settings.list(spike_times), factors = settings.list(spike_weights);
    for (std::size_t i = 0; i < steps.size(); ++i) {
      if (steps[i] <= settings.start || steps[i] > settings.stop) continue;
      spikes.steps.push_back(static_cast<Step>(steps[i]));
      if (!factors.empty()) spikes.factors.push_back(factors[i]);
    }
    return spikes;
  }
};

}  // namespace spikemux::sim
