// NEST keeps a pool in a tree of quadrants, and takes or leaves a whole quadrant by its corners. For a neuron
// that lies both on the edge of a mask and on that of a quadrant, the corner's rounding therefore decides,
// and not its own. That happens on ordinary grids, such as 11 by 11 with a spacing of 0.1.
#pragma once

#include "simulator/space/geometry.hpp"

namespace spikemux::sim {

class Quadrants {
 public:
  struct Quadrant {
    Quadrant part(unsigned nth) const;

    Point lower_left;
    Point extent;
  };

  /// `neurons` go by slot.
  Quadrants(Located pool, std::span<const SourceId> neurons, const Quadrant& whole);

  bool is_on_an_edge(std::uint32_t slot) const { return is_on_an_edge_[slot]; }
  /// Whether the mask around `seeker` holds the neuron, whose `own` test counts unless a quadrant decides.
  bool verdict(const Mask& mask, const Point& seeker, SourceId neuron, bool own) const;

 private:
  struct Node {
    std::uint32_t first_part = 0;  ///< 0 for a leaf.
    SourceId first_neuron = 0;     ///< Of a leaf.
  };

  unsigned part_of(const Quadrant& quadrant, SourceId neuron) const;
  void divide(std::uint32_t node, const Quadrant& quadrant, int depth, std::span<const SourceId> neurons,
              std::span<const std::uint32_t> slots);
  /// The first leaf that the mask does not leave out.
  std::optional<std::uint32_t> first_leaf(const Mask& mask, const Point& seeker, std::uint32_t node,
                                          const Quadrant& quadrant) const;

  Located pool_;
  Quadrant whole_;
  std::vector<Node> nodes_;
  std::vector<bool> is_on_an_edge_;
};

}  // namespace spikemux::sim
