// A constant current, in pA.
#pragma once

#include <array>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct DcGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "dc_generator";
  static constexpr StimulusParameter amplitude = {"amplitude", Form::number};
  static constexpr std::array parameters = {amplitude};

  static Current signal(const StimulusSettings& settings) {
    return {SendingSteps::of_current(settings).holding(settings[amplitude])};
  }
};

}  // namespace spikemux::sim
