// A sinusoidal current, in pA. `start` and `stop` only cut a piece from it, and do not move its phase.
#pragma once

#include <array>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct AcGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "ac_generator";
  static constexpr StimulusParameter amplitude = {"amplitude", Form::number};
  static constexpr StimulusParameter offset = {"offset", Form::number};
  static constexpr StimulusParameter frequency = {"frequency", Form::frequency};
  static constexpr StimulusParameter phase = {"phase", Form::angle};
  static constexpr std::array parameters = {amplitude, offset, frequency, phase};

  static Current signal(const StimulusSettings& settings) {
    return {.mean = SendingSteps::of_current(settings).holding(settings[offset]),
            .wave = {settings[amplitude], settings[frequency], settings[phase]}};
  }
};

}  // namespace spikemux::sim
