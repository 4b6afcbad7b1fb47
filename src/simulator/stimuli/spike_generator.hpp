// Spikes at listed times, the same for every target.
#pragma once

#include <array>

#include "simulator/stimuli/stimulus_model.hpp"

namespace spikemux::sim {

struct SpikeGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "spike_generator";
  static constexpr StimulusParameter spike_times = {"spike_times", Form::spike_times};
  static constexpr std::array parameters = {spike_times};

  static ListedSpikes signal(const StimulusSettings& settings) {
    ListedSpikes spikes;
    for (const double step : settings.list(spike_times)) {
      if (step > settings.start && step <= settings.stop) spikes.steps.push_back(static_cast<Step>(step));
    }
    return spikes;
  }
};

}  // namespace spikemux::sim
