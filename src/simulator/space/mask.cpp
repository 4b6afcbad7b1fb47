#include "simulator/space/mask.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

namespace spikemux::sim {
namespace {

/// A number with twice the digits of a double, as a rounded value and its error.
struct Precise {
  double value = 0;
  double error = 0;

  static Precise sum(double a, double b) {
    const double value = a + b, from_b = value - a;
    return {value, (a - (value - from_b)) + (b - from_b)};
  }
  Precise plus(Precise other) const {
    const Precise rough = sum(value, other.value);
    return sum(rough.value, rough.error + (error + other.error));
  }
  Precise times(double factor) const {
    const double product = value * factor;
    return sum(product, std::fma(value, factor, -product) + error * factor);
  }
  Precise over(double divisor) const {
    const double quotient = value / divisor;
    return sum(quotient, (std::fma(-quotient, divisor, value) + error) / divisor);
  }
};

/// The Taylor series of the cosine from the power 0 on, or of the sine from the power 1. For up to a turn.
double series(double angle, int power) {
  constexpr int last_power = 60;
  Precise sum, term = {power == 0 ? 1 : angle};
  for (; power < last_power; power += 2) {
    sum = sum.plus(term);
    term = term.times(angle).times(-angle).over((power + 1) * (power + 2));
  }
  return sum.value;
}

Box around_turned_box(const Mask& mask) {
  const Angle a = mask.azimuth, p = mask.polar;
  const Point turn[] = {
      {a.cos * p.cos, a.sin, a.cos * p.sin}, {a.sin * p.cos, a.cos, a.sin * p.sin}, {p.sin, 0, p.cos}};
  Box box = {};
  for (std::size_t axis = 0; axis < mask.axes; ++axis) {
    double half = 0;
    for (std::size_t side = 0; side < mask.axes; ++side)
      half += std::abs(turn[axis][side]) * (mask.sides[side].high - mask.sides[side].low) / 2;
    const double middle = (mask.sides[axis].high + mask.sides[axis].low) / 2;
    box[axis] = {middle - half, middle + half};
  }
  return box;
}

Box around_round_shape(const Mask& mask) {
  Box box = {};
  for (std::size_t axis = 0; axis < mask.axes; ++axis) {
    const double diameter = mask.is_turned() ? std::ranges::max(mask.diameters) : mask.diameters[axis];
    const double half = mask.shape == Mask::Shape::ellipsoid ? diameter / 2 : mask.radius;
    box[axis] = {mask.center[axis] - half, mask.center[axis] + half};
  }
  return box;
}

}  // namespace

Angle Angle::of_degrees(double degrees) {
  const double angle = (std::abs(degrees) > 360 ? std::fmod(degrees, 360) : degrees) * std::numbers::pi / 180;
  return {series(angle, 0), series(angle, 1)};
}

Mask Mask::of_grid(const Layer& grid, const Point& shape, const Point& anchor) {
  Mask mask = {.axes = grid.points.axes()};
  for (std::size_t axis = 0; axis < mask.axes; ++axis) {
    const double spacing = grid.extent[axis] / grid.shape.value()[axis];
    const double first = spacing * -anchor[axis] - spacing * 0.5;
    const double last = spacing * (shape[axis] - anchor[axis]) - spacing * 0.5;
    mask.sides[axis] = axis == 1 ? ValueRange{-last, -first} : ValueRange{first, last};
  }
  return mask;
}

Box Mask::unmoved_box() const {
  return shape != Shape::box ? around_round_shape(*this) : is_turned() ? around_turned_box(*this) : sides;
}

Box Mask::box() const {
  Box box = unmoved_box();
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    const double low = box[axis].low + anchor[axis], high = box[axis].high + anchor[axis];
    box[axis] = is_mirrored ? ValueRange{-high, -low} : ValueRange{low, high};
  }
  return box;
}

ValueRange Mask::lengths() const {
  if (shape == Shape::box) return {0, infinity};
  double squares = 0;
  for (std::size_t axis = 0; axis < most_axes; ++axis)
    squares += (center[axis] + anchor[axis]) * (center[axis] + anchor[axis]);
  const double to_center = std::sqrt(squares);
  const double outer = shape == Shape::ellipsoid ? std::ranges::max(diameters) / 2 : radius;
  return {std::max({0.0, inner_radius - to_center, to_center - outer}), to_center + outer};
}

Digest Mask::digest() const {
  Digest digest = mix(static_cast<Digest>(shape) * 2 + (is_mirrored ? 2 : 1));
  const auto add = [&](std::initializer_list<double> values) {
    for (const double value : values) digest = mix(digest ^ std::bit_cast<std::uint64_t>(value + 0.0));
  };
  add({radius, inner_radius, azimuth.cos, azimuth.sin, polar.cos, polar.sin});
  for (std::size_t axis = 0; axis < axes; ++axis)
    add({sides[axis].low, sides[axis].high, center[axis], diameters[axis], anchor[axis]});
  return digest;
}

}  // namespace spikemux::sim
