// The positions of a population's neurons. Their last digits decide who lies on the edge of a mask, so the
// arithmetic here and in the rest of this folder has the order of NEST's.
#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "simulator/numerics/distribution_parameters.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

inline constexpr std::size_t most_axes = 3;
/// Every process keeps all positions. Eight images of each must also fit a random counter.
inline constexpr std::uint64_t most_positions = 100'000'000;

/// On a plane, the third entries are 0.
using Point = std::array<double, most_axes>;
using Box = std::array<ValueRange, most_axes>;
using GridShape = std::array<std::uint32_t, most_axes>;

class Points {
 public:
  Points() = default;
  /// The coordinates come point by point.
  Points(std::size_t axes, std::span<const double> coordinates);

  std::size_t axes() const { return axes_; }
  std::size_t size() const { return axes_ == 0 ? 0 : coordinates_.size() / axes_; }
  std::span<const double> coordinates() const { return {coordinates_.data(), coordinates_.size()}; }
  double at(std::size_t place, std::size_t axis) const { return coordinates_[place * axes_ + axis]; }
  Point operator[](std::size_t place) const;
  /// The smallest that holds them.
  const Box& box() const { return box_; }

 private:
  std::size_t axes_ = 0;
  LargeArray<double> coordinates_;
  Box box_ = {};
};

/// Space repeats with `period` from `lower_left` on, along each axis where that is not 0.
struct Torus {
  Point lower_left = {};
  Point period = {};

  bool repeats() const { return period != Point{}; }
};

struct Layer {
  struct Curve {
    std::once_flag is_made;
    std::vector<std::uint32_t> places;
  };

  Points points;
  Point lower_left = {};
  Point extent = {};
  bool edge_wrap = false;
  bool is_drawn = false;
  std::optional<GridShape> shape = {};
  std::unique_ptr<Curve> curve = std::make_unique<Curve>();

  Point period() const { return edge_wrap ? extent : Point{}; }
  Digest digest() const;
  /// See curve.hpp. It is made at the first call.
  const std::vector<std::uint32_t>& along_curve() const;
};

/// The last axis runs fastest, and y runs downwards. The default is a unit square or cube around 0.
Layer grid_layer(std::size_t axes, const GridShape& shape, const std::optional<Point>& extent,
                 const Point& center);
/// It is centred on its points, and by default as wide as they are, rounded up to a whole number.
Layer free_layer(Points points, const std::optional<Point>& extent);
/// Whether an extent around the centre of `box` reaches its ends.
bool holds(const Point& extent, const Box& box);

/// Each moved by whole periods into the first.
Points wrapped(const Points& points, const Torus& torus);
/// As std::fmod(), but quick where nothing changes.
double remainder_of(double length, double period);

}  // namespace spikemux::sim
