// Poisson spikes at a rate that changes at listed times. Before the first it is 0.
#pragma once

#include <array>

#include "simulator/stimuli/sending_steps.hpp"

namespace spikemux::sim {

struct InhomogeneousPoissonGenerator {
  using Form = StimulusParameter::Form;

  static constexpr std::string_view name = "inhomogeneous_poisson_generator";
  static constexpr StimulusParameter rate_times = {"rate_times", Form::change_times};
  static constexpr StimulusParameter rate_values = {"rate_values", Form::rates};
  static constexpr std::array parameters = {rate_times, rate_values};

  static PoissonSpikes signal(const StimulusSettings& settings) {
    return {SendingSteps::of_poisson_spikes(settings).following(settings.list(rate_times),
                                                                settings.list(rate_values))};
  }
};

}  // namespace spikemux::sim
