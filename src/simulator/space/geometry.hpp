// Where a projection's sources and targets lie, and how far apart they can be.
#pragma once

#include <span>

#include "simulator/numerics/columns.hpp"
#include "simulator/space/mask.hpp"
#include "spikemux/types.hpp"

namespace spikemux::sim {

/// The points of a population, whose first neuron is `first`.
struct Located {
  std::shared_ptr<const Points> points = std::make_shared<const Points>();
  SourceId first = 0;

  double at(SourceId neuron, std::size_t axis) const { return points->at(neuron - first, axis); }
};

/// Bounds that no pair passes, whatever the rounding.
struct Separation {
  /// For those that are also within `some` along the axes. None if there can be none.
  std::optional<Separation> narrowed(const Box& some) const;

  Box displacement = {};  ///< The target less the source, the short way round ...
  Box apart = {};         ///< ... and its magnitudes.
  ValueRange distance = {0, infinity};
};

struct Pairs {
  std::span<const SourceId> sources;
  std::span<const SourceId> targets;
};

/// Without positions, it has no axes.
struct Geometry {
  Geometry() = default;
  Geometry(Located all_sources, Located all_targets, const Point& their_period);

  /// Only pairs within `mask` count from now on. Its offsets lead from the source, with `mask_period`.
  void keep_within(const Mask& mask, const Point& mask_period);

  std::size_t axes() const { return sources.points->axes(); }
  void displacements(const Pairs& pairs, std::size_t axis, Column<double>& values) const;
  void distances(const Pairs& pairs, Column<double>& values) const;

  Located sources;
  Located targets;
  Point period = {};  ///< 0 if space does not repeat.
  double slack = 0;   ///< Far more than all rounding of a length.
  Separation separation;
};

}  // namespace spikemux::sim
