// Vector kernels for the offsets between pairs of points.
#pragma once

#include "simulator/numerics/columns.hpp"
#include "simulator/space/mask.hpp"

namespace spikemux::sim {

/// A column for each axis. Those in use need values in the max_lanes past their size.
using Offsets = std::array<Column<double>, most_axes>;

/// Replaces the first column by 1 where the mask holds the offset, and by 0 elsewhere.
void test_mask(const Mask& mask, std::size_t size, Offsets& offsets);

/// Takes the nearest whole number of periods from each.
void fold(double period, std::size_t size, Column<double>& offsets);

void measure(std::size_t axes, std::size_t size, const Offsets& offsets, Column<double>& lengths);

}  // namespace spikemux::sim
