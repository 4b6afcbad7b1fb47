// What a stimulus sends, by the step of sending. The engine and the reference know only these three forms.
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

/// The same spikes for every target. A step may repeat.
struct ListedSpikes {
  std::vector<Step> steps;
};

/// A train of its own for every target.
struct PoissonSpikes {
  Stretches rate_hz;
};

/// In pA. What is sent in step s over a delay of d acts throughout step s + d + 1.
struct Current {
  Stretches mean;
  /// If it is not 0, each target gets normal noise of its own on top. That is drawn anew every so many steps,
  /// counted from the start of a stretch.
  double std = 0;
  Step noise_steps = 1;
};

using StimulusSignal = std::variant<ListedSpikes, PoissonSpikes, Current>;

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
