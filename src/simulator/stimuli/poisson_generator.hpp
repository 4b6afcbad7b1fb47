// Poisson spikes at a constant rate, with a train of its own for each target.
#pragma once

#include <array>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct PoissonGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "poisson_generator";
  static constexpr StimulusParameter rate = {"rate", Form::rate};
  static constexpr std::array parameters = {rate};

  static PoissonSpikes signal(const StimulusSettings& settings) {
    if (settings[rate] == 0) return {};
    return {SendingSteps::of_poisson_spikes(settings).holding(settings[rate])};
  }
};

}  // namespace spikemux::sim
