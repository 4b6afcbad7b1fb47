// A normally distributed current, in pA, that is drawn anew for each target every `dt`.
#pragma once

#include <array>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct NoiseGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "noise_generator";
  static constexpr StimulusParameter mean = {"mean", Form::number};
  static constexpr StimulusParameter deviation = {"std", Form::not_negative};
  static constexpr StimulusParameter dt = {"dt", Form::period, 10};
  static constexpr std::array parameters = {mean, deviation, dt};

  static Current signal(const StimulusSettings& settings) {
    return {SendingSteps::of_current(settings).holding(settings[mean]), settings[deviation],
            static_cast<Step>(settings[dt])};
  }
};

}  // namespace spikemux::sim
