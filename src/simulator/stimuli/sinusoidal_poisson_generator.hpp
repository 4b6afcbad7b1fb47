// Poisson spikes at a sinusoidal rate, which is cut off at 0.
#pragma once

#include <array>
#include <cmath>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct SinusoidalPoissonGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "sinusoidal_poisson_generator";
  static constexpr StimulusParameter rate = {"rate", Form::signed_rate};
  static constexpr StimulusParameter amplitude = {"amplitude", Form::signed_rate};
  static constexpr StimulusParameter frequency = {"frequency", Form::frequency};
  static constexpr StimulusParameter phase = {"phase", Form::angle};
  static constexpr StimulusParameter individual_spike_trains = {"individual_spike_trains", Form::flag, 1};
  static constexpr std::array parameters = {rate, amplitude, frequency, phase, individual_spike_trains};

  static ModulatedSpikes signal(const StimulusSettings& settings) {
    if (settings[rate] + std::abs(settings[amplitude]) <= 0) return {};
    // NEST counts this generator among those of currents, and so it has their offsets.
    return {SendingSteps::of_current(settings).holding(settings[rate]),
            {settings[amplitude], settings[frequency], settings[phase]},
            settings[individual_spike_trains] == 0};
  }
};

}  // namespace spikemux::sim
