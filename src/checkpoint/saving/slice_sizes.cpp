#include "checkpoint/saving/slice_sizes.hpp"

#include <numeric>

namespace spikemux::checkpoint {

SliceSizes::SliceSizes(std::span<const std::uint64_t> bytes) : widths_(slice_count, 1) {
  const double total = std::accumulate(bytes.begin(), bytes.end(), 0.0);
  for (int slice = 0; total > 0 && slice < slice_count; ++slice)
    widths_[slice] = slice_count * static_cast<double>(bytes[slice]) / total;
}

double SliceSizes::width_of(Slices slices) const {
  double width = 0;
  for (int slice = 0; slice < slice_count; ++slice) width += (slices >> slice & 1) != 0 ? widths_[slice] : 0;
  return width;
}

int SliceSizes::count_for_width(int first, double width) const {
  int count = 1;
  for (double taken = widths_[first]; count < slice_count - 1; ++count) {
    const double next = widths_[(first + count) % slice_count];
    if (next > 0 && taken + next / 2 > width) break;
    taken += next;
  }
  return count;
}

int SliceSizes::count_in_cycle(int first, int links) const {
  int end = 0;
  for (int nth = 1; nth < links && end <= first; ++nth)
    end =
        std::clamp(count_for_width(0, 1.0 * slice_count * nth / links), end + 1, slice_count - (links - nth));
  return (end > first ? end : slice_count) - first;
}

}  // namespace spikemux::checkpoint
