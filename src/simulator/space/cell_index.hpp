// Neurons, sorted into the squares or cubes of a grid.
#pragma once

#include "simulator/space/quadrants.hpp"

namespace spikemux::sim {

/// Covers a box. A column is the cells that have the same place along one axis.
struct CellGrid {
  CellGrid() = default;
  /// The longest side gets 2^level columns.
  CellGrid(const Box& box, int level);

  std::size_t cells() const { return std::size_t{columns[0]} * columns[1] * columns[2]; }
  std::size_t stride(std::size_t axis) const {
    return axis == 0 ? 1 : std::size_t{columns[0]} * (axis == 1 ? 1 : columns[1]);
  }
  /// The nearest one, if the coordinate lies outside.
  std::uint32_t column_of(double coordinate, std::size_t axis) const {
    return static_cast<std::uint32_t>(
        std::clamp((coordinate - origin[axis]) / width, 0.0, columns[axis] - 1.0));
  }
  double middle_of(std::uint32_t column, std::size_t axis) const {
    return origin[axis] + (column + 0.5) * width;
  }

  Point origin = {};
  double width = 1;
  GridShape columns = {1, 1, 1};
};

struct CellIndex {
  /// The points begin with the neuron `first`. `members` ascend, and so do the neurons of each cell.
  CellIndex(const Points& points, SourceId first, std::span<const SourceId> members, int level);

  /// The mean over the neurons of how many their cell has.
  double crowding() const;

  CellGrid grid;
  LargeArray<SourceId> neurons;  ///< Cell by cell. A position in it is a slot.
  std::vector<std::uint64_t>
      listed;  ///< If there are more cells than neurons, only these occupied ones count.
  std::vector<std::uint32_t> starts;   ///< The first slot of each cell, and the end of the last.
  std::optional<Quadrants> quadrants;  ///< Only for masks, and positions that are not drawn.
};

}  // namespace spikemux::sim
