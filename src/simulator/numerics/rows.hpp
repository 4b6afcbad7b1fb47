// Arithmetic on rows of doubles, with vector instructions. No row needs alignment or padding.
#pragma once

#include <array>
#include <span>

namespace spikemux::sim {

/// products = factor * row
void scale_row(double factor, const double* row, std::span<double> products);
/// products *= row
void multiply_by_row(const double* row, std::span<double> products);
/// sums += factor * row
void add_row(double factor, const double* row, std::span<double> sums);
/// sums = the three rows, each times its factor, from the first to the last.
void combine_rows(const std::array<double, 3>& factors, const std::array<const double*, 3>& rows,
                  std::span<double> sums);

}  // namespace spikemux::sim
