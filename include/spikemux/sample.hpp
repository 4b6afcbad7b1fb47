// A measured value, such as a membrane potential, that is stored in the record beside the spikes.
#pragma once

#include <tuple>

#include "spikemux/types.hpp"

namespace spikemux {

/// All but the step and the value mean what the host wants. No two samples may agree in all but the value.
struct Sample {
  Step step = 0;
  std::uint32_t recorder = 0;
  SourceId source = 0;
  std::uint32_t index = 0;  ///< Which of the source's values.
  double value = 0;

  friend bool operator==(const Sample&, const Sample&) = default;
  friend bool operator<(const Sample& a, const Sample& b) {
    return std::tie(a.step, a.recorder, a.source, a.index) < std::tie(b.step, b.recorder, b.source, b.index);
  }
};

}  // namespace spikemux
