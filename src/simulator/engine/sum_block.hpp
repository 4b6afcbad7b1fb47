// The exact sums of the input that reaches one tile in one window. InputGeometry has their layout.
#pragma once

#include <cmath>
#include <vector>

#include "simulator/dynamics/input_rows.hpp"
#include "simulator/engine/input_geometry.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

class SumBlock {
 public:
  SumBlock(const InputGeometry& geometry, const InputGrid& grid);

  /// Calls `for_each(add)`, which is to call add(cell, weight) with effective weights.
  template <class ForEach>
  void add_all(ForEach for_each) {
    double* sums = sums_.data();
    if (grid_.planes() == 1) return for_each([sums](Cell cell, float weight) { sums[cell] += weight; });
    for_each([this, sums, coarse = grid_.smallest_coarse_weight()](Cell cell, float weight) {
      if (std::abs(weight) >= coarse) [[likely]] {
        sums[cell] += weight;
      } else {
        add_fine(cell, weight);
      }
    });
  }
  /// For InputGrid::has_doubles(). It overwrites the weights.
  void add_doubles(std::span<double> weights, const Cell* cells) {
    grid_.add(weights, cells, sums_.data(), plane_cells_);
  }
  /// Adds what sum() gave.
  void add_sum(Cell cell, std::size_t plane, double sum);

  const double* sum(Cell cell, std::size_t plane = 0) const { return &sums_[plane * plane_cells_ + cell]; }
  /// What the tile's neurons get in `steps`. The caller zeroes those rows.
  InputRows take(Interval steps, std::span<const SourceId> neurons);
  void copy_from(const SumBlock& other);
  void clear();

  std::size_t bytes() const { return used_planes(grid_) * plane_cells_ * sizeof(double); }
  /// Most models hardly touch their further planes.
  static std::size_t used_planes(const InputGrid& grid) { return grid.has_doubles() ? grid.planes() : 1; }

 private:
  void add_fine(Cell cell, float weight);
  /// Before a further plane is changed.
  void list_if_new(Cell cell);

  const InputGeometry& geometry_;
  const InputGrid& grid_;
  std::size_t plane_cells_;
  LargeArray<double> sums_;       // plane by plane
  std::vector<Cell> fine_cells_;  // those with digits in a further plane, unless the grid adds up all
};

}  // namespace spikemux::sim
