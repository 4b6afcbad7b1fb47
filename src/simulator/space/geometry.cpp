#include "simulator/space/geometry.hpp"

#include <cmath>

#include "simulator/space/offsets.hpp"

namespace spikemux::sim {
namespace {

constexpr double relative_slack = 1e-13;

double magnitude(ValueRange range) { return std::max(-range.low, range.high); }
ValueRange magnitudes(ValueRange range) {
  return {std::max({0.0, range.low, -range.high}), magnitude(range)};
}
ValueRange widened(ValueRange range, double slack) { return {range.low - slack, range.high + slack}; }

/// False, and without a change, if nothing would be left.
bool narrow(ValueRange& range, ValueRange other) {
  if (other.low > range.high || other.high < range.low) return false;
  range = {std::max(range.low, other.low), std::min(range.high, other.high)};
  return true;
}

ValueRange folded(ValueRange offsets, double period, double slack) {
  if (period == 0) return offsets;
  const ValueRange wide = widened(offsets, slack);
  const double periods = std::round(wide.low / period);
  if (periods != std::round(wide.high / period)) return widened({-period / 2, period / 2}, slack);
  return {offsets.low - periods * period, offsets.high - periods * period};
}

}  // namespace

std::optional<Separation> Separation::narrowed(const Box& some) const {
  Separation result = *this;
  ValueRange squares;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    ValueRange& own = result.apart[axis];
    if (!narrow(own, some[axis])) return {};
    narrow(result.displacement[axis], {-own.high, own.high});
    squares = {squares.low + own.low * own.low, squares.high + own.high * own.high};
  }
  if (!narrow(result.distance, {std::sqrt(squares.low), std::sqrt(squares.high)})) return {};
  return result;
}

Geometry::Geometry(Located all_sources, Located all_targets, const Point& their_period)
    : sources(std::move(all_sources)), targets(std::move(all_targets)), period(their_period) {
  const Box &from = sources.points->box(), &to = targets.points->box();
  for (std::size_t axis = 0; axis < axes(); ++axis)
    slack += relative_slack * (magnitude(from[axis]) + magnitude(to[axis]) + period[axis]);
  for (std::size_t axis = 0; axis < axes(); ++axis) {
    const ValueRange offsets = {to[axis].low - from[axis].high, to[axis].high - from[axis].low};
    separation.displacement[axis] = folded(offsets, period[axis], slack);
    separation.apart[axis] = magnitudes(separation.displacement[axis]);
  }
  separation = separation.narrowed(separation.apart).value();
}

// If the mask holds no pair, any bounds will do.
void Geometry::keep_within(const Mask& mask, const Point& mask_period) {
  const Box box = mask.box();
  if (mask.is_turned()) slack += 2 * Mask::turning_slack;
  for (std::size_t axis = 0; axis < axes(); ++axis) {
    slack += relative_slack * (magnitude(box[axis]) + std::abs(mask.anchor[axis]) + mask_period[axis]);
  }
  if (mask_period != Point{} && mask_period != period) return;
  ValueRange lengths = widened(mask.lengths(), slack);
  for (std::size_t axis = 0; axis < axes(); ++axis) {
    narrow(separation.displacement[axis], folded(widened(box[axis], slack), period[axis], slack));
    separation.apart[axis] = magnitudes(separation.displacement[axis]);
    const bool has_shorter_way = period[axis] != 0 && magnitude(box[axis]) > period[axis] / 2;
    if (has_shorter_way) lengths.low = 0;
  }
  narrow(separation.distance, lengths);
  separation = separation.narrowed(separation.apart).value_or(separation);
}

void Geometry::displacements(const Pairs& pairs, std::size_t axis, Column<double>& values) const {
  const std::size_t size = pairs.sources.size();
  for (std::size_t i = 0; i < size; ++i)
    values[i] = targets.at(pairs.targets[i], axis) - sources.at(pairs.sources[i], axis);
  std::fill_n(&values[size], max_lanes, 0);
  if (period[axis] != 0) fold(period[axis], size, values);
}

void Geometry::distances(const Pairs& pairs, Column<double>& values) const {
  Offsets offsets;
  for (std::size_t axis = 0; axis < axes(); ++axis) displacements(pairs, axis, offsets[axis]);
  measure(axes(), pairs.sources.size(), offsets, values);
}

}  // namespace spikemux::sim
