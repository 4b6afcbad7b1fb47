// A current, in pA, that follows a stationary Ornstein-Uhlenbeck process for each target. It moves every
// `dt`.
#pragma once

#include <array>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct OuNoiseGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "ou_noise_generator";
  static constexpr StimulusParameter mean = {"mean", Form::number};
  static constexpr StimulusParameter deviation = {"std", Form::not_negative};
  static constexpr StimulusParameter tau = {"tau", Form::positive, 1};
  static constexpr StimulusParameter dt = {"dt", Form::period, 10};
  static constexpr std::array parameters = {mean, deviation, tau, dt};

  static Current signal(const StimulusSettings& settings) {
    return {SendingSteps::of_current(settings).holding(settings[mean]), settings[deviation],
            static_cast<Step>(settings[dt]), settings[tau]};
  }
};

}  // namespace spikemux::sim
