#include "simulator/space/quadrants.hpp"

#include <cmath>
#include <numeric>

#include "simulator/space/offsets.hpp"

namespace spikemux::sim {
namespace {

using Quadrant = Quadrants::Quadrant;

constexpr std::size_t most_in_a_leaf = 100;
constexpr int deepest = 10;
constexpr double relative_slack = 1e-12;

bool holds_corners(const Mask& mask, const Box& box) {
  Offsets corners;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    for (std::size_t nth = 0; nth < max_lanes; ++nth)
      corners[axis][nth] = (nth >> axis & 1) != 0 ? box[axis].high : box[axis].low;
  }
  const std::size_t count = std::size_t{1} << mask.axes;
  test_mask(mask, count, corners);
  return std::count(corners[0].begin(), corners[0].begin() + count, 0) == 0;
}

bool lies_beside(const Mask& mask, const Box& box) {
  const Box own = mask.unmoved_box();
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    const ValueRange side = mask.is_mirrored ? ValueRange{-box[axis].high, -box[axis].low} : box[axis];
    if (side.high - mask.anchor[axis] < own[axis].low || side.low - mask.anchor[axis] > own[axis].high)
      return true;
  }
  return false;
}

std::optional<bool> verdict_on(const Quadrant& quadrant, const Mask& mask, const Point& seeker) {
  Box box;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    const double low = quadrant.lower_left[axis] - seeker[axis];
    box[axis] = {low, low + quadrant.extent[axis]};
  }
  if (lies_beside(mask, box)) return false;
  if (mask.shape != Mask::Shape::ring) return holds_corners(mask, box) ? std::optional(true) : std::nullopt;
  Mask disc = mask, hole = mask;
  disc.shape = hole.shape = Mask::Shape::ball;
  hole.radius = mask.inner_radius;
  if (holds_corners(hole, box)) return false;
  return lies_beside(hole, box) && holds_corners(disc, box) ? std::optional(true) : std::nullopt;
}

bool is_on_edge_of(const Quadrant& quadrant, const Located& pool, SourceId neuron) {
  for (std::size_t axis = 0; axis < pool.points->axes(); ++axis) {
    const double low = quadrant.lower_left[axis], extent = quadrant.extent[axis];
    const double above = pool.at(neuron, axis) - low;
    if (std::min(above, extent - above) <= relative_slack * (std::abs(low) + extent)) return true;
  }
  return false;
}

}  // namespace

Quadrant Quadrant::part(unsigned nth) const {
  Quadrant own = *this;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    own.extent[axis] /= 2;
    if ((nth >> axis & 1) != 0) own.lower_left[axis] += own.extent[axis];
  }
  return own;
}

Quadrants::Quadrants(Located pool, std::span<const SourceId> neurons, const Quadrant& whole)
    : pool_(std::move(pool)), whole_(whole), nodes_(1), is_on_an_edge_(neurons.size()) {
  std::vector<std::uint32_t> slots(neurons.size());
  std::iota(slots.begin(), slots.end(), 0);
  divide(0, whole, 0, neurons, slots);
}

unsigned Quadrants::part_of(const Quadrant& quadrant, SourceId neuron) const {
  unsigned part = 0;
  for (std::size_t axis = 0; axis < pool_.points->axes(); ++axis) {
    const double middle = quadrant.lower_left[axis] + quadrant.extent[axis] / 2;
    if (pool_.at(neuron, axis) - middle >= std::numeric_limits<double>::epsilon()) part |= 1U << axis;
  }
  return part;
}

void Quadrants::divide(std::uint32_t node, const Quadrant& quadrant, int depth,
                       std::span<const SourceId> neurons, std::span<const std::uint32_t> slots) {
  if (slots.size() <= most_in_a_leaf || depth == deepest) {
    nodes_[node].first_neuron = std::numeric_limits<SourceId>::max();
    for (const std::uint32_t slot : slots) {
      nodes_[node].first_neuron = std::min(nodes_[node].first_neuron, neurons[slot]);
      is_on_an_edge_[slot] = is_on_edge_of(quadrant, pool_, neurons[slot]);
    }
    return;
  }
  std::vector<std::vector<std::uint32_t>> parts(std::size_t{1} << pool_.points->axes());
  for (const std::uint32_t slot : slots) parts[part_of(quadrant, neurons[slot])].push_back(slot);
  const std::uint32_t first = nodes_[node].first_part = static_cast<std::uint32_t>(nodes_.size());
  nodes_.resize(first + parts.size());
  for (unsigned nth = 0; nth < parts.size(); ++nth)
    divide(first + nth, quadrant.part(nth), depth + 1, neurons, parts[nth]);
}

std::optional<std::uint32_t> Quadrants::first_leaf(const Mask& mask, const Point& seeker, std::uint32_t node,
                                                   const Quadrant& quadrant) const {
  if (!verdict_on(quadrant, mask, seeker).value_or(true)) return {};
  if (nodes_[node].first_part == 0) return node;
  std::optional<std::uint32_t> leaf;
  for (unsigned nth = 0; !leaf && nth < 1U << mask.axes; ++nth)
    leaf = first_leaf(mask, seeker, nodes_[node].first_part + nth, quadrant.part(nth));
  return leaf;
}

bool Quadrants::verdict(const Mask& mask, const Point& seeker, SourceId neuron, bool own) const {
  Quadrant quadrant = whole_;
  std::optional<bool> holds = verdict_on(quadrant, mask, seeker);
  for (std::uint32_t node = 0; !holds.has_value() && nodes_[node].first_part != 0;) {
    const unsigned nth = part_of(quadrant, neuron);
    node = nodes_[node].first_part + nth;
    quadrant = quadrant.part(nth);
    holds = verdict_on(quadrant, mask, seeker);
  }
  if (own || !holds.value_or(false)) return holds.value_or(own);
  // The very first neuron that NEST comes to is always tested itself.
  const std::optional<std::uint32_t> first = first_leaf(mask, seeker, 0, whole_);
  return !first || nodes_[*first].first_neuron != neuron;
}

}  // namespace spikemux::sim
