// A distribution as plain data. distribution.hpp draws from it.
#pragma once

#include <limits>

namespace spikemux::sim {

inline constexpr double infinity = std::numeric_limits<double>::infinity();

/// A draw outside min ... max is drawn again or clipped, and then multiplied by `scale`.
struct Distribution {
  enum class Kind { constant, uniform, normal, lognormal };
  Kind kind = Kind::constant;
  double mean = 0;  ///< A constant's value; for lognormal, of the logarithm.
  double std = 0;
  double min = -infinity;
  double max = infinity;
  double scale = 1;
  bool clips = false;  ///< A draw outside becomes the nearer bound.

  static Distribution constant(double value) { return {.mean = value}; }
};

}  // namespace spikemux::sim
