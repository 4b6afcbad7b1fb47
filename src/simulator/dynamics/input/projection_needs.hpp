// What one projection's initial weights ask of the grid of sums.
#pragma once

#include "simulator/model/model.hpp"
#include "spikemux/sum_grid.hpp"

namespace spikemux::sim {

struct ProjectionBounds;

// Sizes are exponents of two here.
inline constexpr int double_digits = 53;
inline constexpr int float_digits = 24;
/// Room for plastic weights to grow and to shrink.
inline constexpr int plastic_room = 4;

inline int exponent_above(double value) { return std::ilogb(value) + 1; }

struct Needs {
  double large = 0;    ///< An effective weight that few exceed.
  double largest = 0;  ///< One that none does, but by learning.
  double small = 0;
  int quantum = SumGrid::highest_limit;
};

Needs needs_of(const Model& model, const Projection& projection, const ProjectionBounds& bounds);

/// Needs::quantum serves nearly all static weights that are drawn or computed. This serves every one, down to
/// the smallest normal float32. For other projections it asks for nothing.
int finest_digit_of(const Model& model, const Projection& projection);

}  // namespace spikemux::sim
