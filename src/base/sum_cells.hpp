// Exact sums of float32 weights, added a batch at a time. All of a cell's weights have one sign.
//
// Where the weights allow it, a sum is a 32-bit count of units, which halves the cells. What such a cell
// cannot hold exactly, a carry or a weight with finer digits, is given back to be kept elsewhere.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "spikemux/large_array.hpp"

namespace spikemux {

class SumCells {
 public:
  /// A batch's cells go on for so many past its end, with any values.
  static constexpr std::size_t slack = 32;

  /// What is still to be added for one of a batch's weights.
  struct Spill {
    std::uint32_t index;
    float weight;
  };

  /// The unit in which weights from `small` to `largest` are whole numbers, if they are multiples of
  /// `quantum`. 0 if there is none.
  static double unit_for(double small, double largest, double quantum);

  /// `unit` is a power of two, or 0 for sums of doubles, whose weights must lie on a SumGrid of one plane.
  SumCells(std::size_t cells, double unit);

  /// The result is valid until the next call.
  std::span<const Spill> add(const std::uint32_t* cells, std::span<const float> weights);

  /// The sums' magnitudes in units, or else the sums.
  std::uint32_t* counts() { return counts_.data(); }
  double* doubles() { return doubles_.data(); }
  const double* doubles() const { return doubles_.data(); }

  /// Adds consecutive cells, all of one sign, to `sums`.
  void add_to(std::span<double> sums, std::size_t first, bool negative) const;
  void zero(std::size_t first, std::size_t count);

  std::size_t bytes() const { return counts_.bytes() + doubles_.bytes(); }

 private:
  double unit_;
  LargeArray<std::uint32_t> counts_;
  LargeArray<double> doubles_;
  std::vector<std::uint32_t> amounts_;  // of a batch, in units
  std::vector<Spill> spills_;
};

}  // namespace spikemux
