// Slices may differ in size. So links are cut by their *width*: their bytes, in 64ths of all replayable
// state.
#pragma once

#include <algorithm>
#include <vector>

#include "spikemux/replay.hpp"

namespace spikemux::checkpoint {

class SliceSizes {
 public:
  /// Over all processes. If all are 0, they count as equal.
  explicit SliceSizes(std::span<const std::uint64_t> bytes);

  double width_of(Slices slices) const;
  double widest() const { return std::ranges::max(widths_); }
  /// How many slices from `first` on come nearest to that width. Some, and not all.
  int count_for_width(int first, double width) const;
  /// How many slices from `first` on complete a link, if all are cut into so many `links`, from 2 to 64.
  int count_in_cycle(int first, int links) const;

 private:
  std::vector<double> widths_;
};

}  // namespace spikemux::checkpoint
