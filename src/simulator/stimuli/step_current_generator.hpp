// A current, in pA, that changes at listed times. Before the first it is 0.
#pragma once

#include <array>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct StepCurrentGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "step_current_generator";
  static constexpr StimulusParameter amplitude_times = {"amplitude_times", Form::change_times};
  static constexpr StimulusParameter amplitude_values = {"amplitude_values", Form::numbers};
  static constexpr std::array parameters = {amplitude_times, amplitude_values};

  static Current signal(const StimulusSettings& settings) {
    return {SendingSteps::of_current(settings).following(settings.list(amplitude_times),
                                                         settings.list(amplitude_values))};
  }
};

}  // namespace spikemux::sim
