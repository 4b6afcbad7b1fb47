// Which offsets from a neuron its partners may have.
#pragma once

#include "simulator/space/layer.hpp"

namespace spikemux::sim {

/// Its cosine and sine are rounded correctly: so they are the C library's, but the same on every processor.
struct Angle {
  static Angle of_degrees(double degrees);

  double cos = 1;
  double sin = 0;
};

struct Mask {
  /// The values stand in models' digests, so they never change.
  enum class Shape { box, ball, ring, ellipsoid };
  /// A turned box is so much larger on each side.
  static constexpr double turning_slack = 1e-12;

  /// The box that covers `shape` neurons of a grid. The neuron itself is the one at `anchor` among them.
  static Mask of_grid(const Layer& grid, const Point& shape, const Point& anchor);

  bool is_turned() const { return azimuth.sin != 0 || polar.sin != 0; }
  /// Of the offsets that it holds, but for rounding: a box around them ...
  Box box() const;
  /// ... and a range that holds their lengths.
  ValueRange lengths() const;
  /// The box without the anchor and the mirror.
  Box unmoved_box() const;
  Digest digest() const;

  Shape shape = Shape::box;
  std::size_t axes = 2;
  Box sides = {};           ///< Of a box, before it is turned around its middle.
  Point center = {};        ///< Of the round shapes.
  double radius = 0;        ///< Of a ball or ring. That far is inside ...
  double inner_radius = 0;  ///< ... and that far is not.
  Point diameters = {};     ///< Of an ellipsoid.
  Angle azimuth = {};
  Angle polar = {};
  Point anchor = {};         ///< Moves the whole.
  bool is_mirrored = false;  ///< Then offsets change their sign first.
};

}  // namespace spikemux::sim
