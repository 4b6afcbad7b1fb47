// The steps in which a stimulus sends. NEST's devices read `start` and `stop` with different offsets.
#pragma once

#include "simulator/stimuli/stimulus_model.hpp"

namespace spikemux::sim {

struct SendingSteps {
  std::int64_t first;
  std::int64_t last;

  static SendingSteps of_poisson_spikes(const StimulusSettings& settings) {
    return {std::int64_t{settings.start} + 2, std::int64_t{settings.stop} + 1};
  }
  static SendingSteps of_current(const StimulusSettings& settings) {
    return {std::max<std::int64_t>(settings.start, 1), std::int64_t{settings.stop} - 1};
  }

  /// One value throughout.
  Stretches holding(double value) const {
    return first <= last ? Stretches{{first, last, value}} : Stretches();
  }

  /// Each value from its step on, until the next one's. Zeros are left out.
  Stretches following(std::span<const double> steps, std::span<const double> values) const {
    Stretches stretches;
    for (std::size_t i = 0; i < steps.size(); ++i) {
      const std::int64_t from = std::max(first, static_cast<std::int64_t>(steps[i]));
      const std::int64_t to =
          i + 1 < steps.size() ? std::min(last, static_cast<std::int64_t>(steps[i + 1]) - 1) : last;
      if (from <= to && values[i] != 0) stretches.push_back({from, to, values[i]});
    }
    return stretches;
  }
};

}  // namespace spikemux::sim
