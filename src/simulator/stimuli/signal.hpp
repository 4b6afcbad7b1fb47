// What a stimulus sends, by the step of sending. The engine and the reference know only these four forms.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// A value that holds in the steps first ... last.
struct Stretch {
  std::int64_t first = 0;
  std::int64_t last = 0;
  double value = 0;
};

/// Ascending, and none is empty. Between them nothing is sent.
using Stretches = std::vector<Stretch>;

/// A sine on top of the stretches.
struct Wave {
  /// The sine's argument for what is sent in a step.
  double turns_at(std::int64_t step) const {
    return turns_per_step * static_cast<double>(step) + first_turns;
  }

  double amplitude = 0;
  double turns_per_step = 0;
  double first_turns = 0;
};

/// The same spikes for every target. A step may repeat.
struct ListedSpikes {
  std::vector<Step> steps;
  std::vector<double> factors;  ///< On the weights, for each spike. Empty if there are none.
};

/// A train of its own for every target.
struct PoissonSpikes {
  Stretches rate_hz;
};

/// Poisson spikes at a rate that changes in every step. Where it is negative, none are sent.
struct ModulatedSpikes {
  Stretches rate_hz;
  Wave wave;
  bool is_shared = false;  ///< Whether all targets get one train.
};

/// In pA. What is sent in step s over a delay of d acts throughout step s + d + 1.
struct Current {
  bool is_correlated() const { return tau_ms > 0; }
  bool has_noise() const { return std != 0 || is_correlated(); }

  Stretches mean;
  /// If it is not 0, each target gets normal noise of its own on top. That is drawn anew every so many steps,
  /// counted from the start of a stretch.
  double std = 0;
  Step noise_steps = 1;
  double tau_ms = 0;  ///< The noise's time of correlation. With one, there is at most one stretch.
  Wave wave = {};
};

using StimulusSignal = std::variant<ListedSpikes, PoissonSpikes, ModulatedSpikes, Current>;

/// For std::visit: a form that no case takes does not compile.
template <class... Each>
struct Cases : Each... {
  using Each::operator()...;
};
template <class... Each>
Cases(Each...) -> Cases<Each...>;

/// The stretches that do not end before `step`.
inline std::span<const Stretch> from_step(std::span<const Stretch> stretches, std::int64_t step) {
  return {std::ranges::lower_bound(stretches, step, {}, &Stretch::last), stretches.end()};
}

/// Null if none holds `step`.
inline const Stretch* stretch_at(std::span<const Stretch> stretches, std::int64_t step) {
  const std::span<const Stretch> rest = from_step(stretches, step);
  return !rest.empty() && rest.front().first <= step ? rest.data() : nullptr;
}

}  // namespace spikemux::sim
