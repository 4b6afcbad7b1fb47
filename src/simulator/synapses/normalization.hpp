// Draws the weights of one learning type onto each target to a given sum, in *rounds*.
//
// A round comes after all spikes of its step. It takes the weights as the synapses hold them, and changes
// those of one target by one *factor*, which it multiplies by or adds.
#pragma once

#include <algorithm>
#include <cstdint>

#include "spikemux/types.hpp"

namespace spikemux::sim {

struct Normalization {
  /// Those up to that step.
  std::uint32_t rounds_until(Step step) const {
    return std::clamp(step, start, stop) / interval - start / interval;
  }
  /// The step of the round that follows so many. Past max_step if there is none.
  std::uint64_t step_after(std::uint32_t rounds) const {
    const std::uint64_t step = (std::uint64_t{start / interval} + rounds + 1) * interval;
    return step <= stop ? step : std::uint64_t{max_step} + 1;
  }
  bool has_round_in(Step step) const { return step_after(rounds_until(step - 1)) == step; }

  Step interval = 1;
  Step start = 0;
  Step stop = max_step;
  double goal = 0;       ///< The sum ...
  bool is_mean = false;  ///< ... or the mean. It has the weights' sign.
  bool shifts = false;
};

}  // namespace spikemux::sim
