// Turns random words into weights or delays, in float32. It is several times faster than distribution.hpp,
// whose bits are those of the stored synapses. A normal deviate is good to 3e-6, and ends at 6.34 as there.
#pragma once

#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/distribution_parameters.hpp"

namespace spikemux::sim {

struct ValueLaw {
  /// For `factor` times the distribution's values, plus `offset`, and within `range`. It has no expression.
  ValueLaw(const Distribution& distribution, double factor, double offset, ValueRange range);

  /// One try for each word. Lists the positions that must be drawn again, and returns their number.
  std::size_t try_words(std::size_t size, const Column<std::uint32_t>& words, Column<float>& values,
                        Column<std::uint32_t>& missed) const;

  Distribution::Kind kind;
  /// A value is slope * x + intercept, where x is the signed word, its deviate, or this power of two.
  float slope = 0;
  float intercept = 0;
  float exponent_slope = 0;
  float exponent_intercept = 0;
  float low;
  float high;
  /// Other deviates miss.
  float lowest_deviate = -infinity;
  float highest_deviate = infinity;
};

}  // namespace spikemux::sim
