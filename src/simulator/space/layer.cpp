#include "simulator/space/layer.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "simulator/space/curve.hpp"

namespace spikemux::sim {
namespace {

double middle_of(ValueRange range) { return (range.high + range.low) / 2; }

}  // namespace

Points::Points(std::size_t axes, std::span<const double> coordinates)
    : axes_(axes), coordinates_(coordinates.size(), RaggedEnd::thrifty) {
  for (std::size_t axis = 0; axis < axes; ++axis) {
    ValueRange range = {infinity, -infinity};
    for (std::size_t i = axis; i < coordinates_.size(); i += axes) {
      coordinates_[i] = coordinates[i] + 0.0;  // -0 is a spelling of 0.
      range = {std::min(range.low, coordinates_[i]), std::max(range.high, coordinates_[i])};
    }
    box_[axis] = range;
  }
}

Point Points::operator[](std::size_t place) const {
  Point point = {};
  for (std::size_t axis = 0; axis < std::min(axes_, most_axes); ++axis) point[axis] = at(place, axis);
  return point;
}

Digest Layer::digest() const {
  Digest digest = checksum(std::as_bytes(points.coordinates()));
  for (const Point& point : {lower_left, extent, period()}) {
    for (const double value : point) digest = mix(digest ^ std::bit_cast<std::uint64_t>(value + 0.0));
  }
  return digest;
}

const std::vector<std::uint32_t>& Layer::along_curve() const {
  std::call_once(curve->is_made, [&] { curve->places = sim::along_curve(points); });
  return curve->places;
}

Layer grid_layer(std::size_t axes, const GridShape& shape, const std::optional<Point>& extent,
                 const Point& center) {
  Layer layer;
  layer.shape = shape;
  std::size_t size = 1;
  for (std::size_t axis = 0; axis < axes; ++axis) size *= shape[axis];
  std::vector<double> coordinates(size * axes);
  for (std::size_t axis = 0, stride = size; axis < axes; ++axis) {
    const double length = layer.extent[axis] = extent ? (*extent)[axis] : 1;
    const double low = layer.lower_left[axis] = center[axis] - length / 2;
    const double start = axis == 1 ? low + length : low;
    const double spacing = (axis == 1 ? -length : length) / shape[axis];
    stride /= shape[axis];
    for (std::size_t place = 0; place < size; ++place) {
      const std::size_t nth = place / stride % shape[axis];
      coordinates[place * axes + axis] = start + spacing * static_cast<double>(nth) + spacing * 0.5;
    }
  }
  layer.points = {axes, coordinates};
  return layer;
}

Layer free_layer(Points points, const std::optional<Point>& extent) {
  Layer layer = {std::move(points)};
  for (std::size_t axis = 0; axis < layer.points.axes(); ++axis) {
    const ValueRange range = layer.points.box()[axis];
    layer.extent[axis] = extent ? (*extent)[axis] : std::ceil(range.high - range.low);
    layer.lower_left[axis] = middle_of(range) - layer.extent[axis] / 2;
  }
  return layer;
}

bool holds(const Point& extent, const Box& box) {
  return std::ranges::equal(extent, box, [](double length, ValueRange range) {
    return range.low >= middle_of(range) - length / 2 && range.high <= middle_of(range) + length / 2;
  });
}

double remainder_of(double length, double period) {
  return std::abs(length) < period ? length : std::fmod(length, period);
}

Points wrapped(const Points& points, const Torus& torus) {
  std::vector<double> coordinates(points.coordinates().begin(), points.coordinates().end());
  for (std::size_t axis = 0; axis < points.axes(); ++axis) {
    const double low = torus.lower_left[axis], period = torus.period[axis];
    if (period == 0) continue;
    for (std::size_t i = axis; i < coordinates.size(); i += points.axes()) {
      const double moved = low + remainder_of(coordinates[i] - low, period);
      coordinates[i] = moved < low ? moved + period : moved;
    }
  }
  return {points.axes(), coordinates};
}

}  // namespace spikemux::sim
