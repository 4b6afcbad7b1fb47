#include "simulator/space/cell_index.hpp"

#include <cmath>
#include <numeric>

namespace spikemux::sim {

CellGrid::CellGrid(const Box& box, int level) {
  constexpr double least_length = 1e-100;
  double longest = least_length;
  for (const ValueRange side : box) longest = std::max(longest, side.high - side.low);
  width = std::ldexp(longest, -level);
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    origin[axis] = box[axis].low;
    columns[axis] =
        static_cast<std::uint32_t>(std::max(1.0, std::ceil((box[axis].high - box[axis].low) / width)));
  }
}

CellIndex::CellIndex(const Points& points, SourceId first, std::span<const SourceId> members, int level)
    : grid(points.box(), level), neurons(members.size(), RaggedEnd::thrifty), starts(grid.cells() + 1) {
  std::vector<std::uint32_t> cells(members.size());
  for (std::size_t axis = 0; axis < points.axes(); ++axis) {
    const auto stride = static_cast<std::uint32_t>(grid.stride(axis));
    for (std::size_t i = 0; i < members.size(); ++i)
      cells[i] += stride * grid.column_of(points.at(members[i] - first, axis), axis);
  }
  for (const std::uint32_t cell : cells) ++starts[cell];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (std::size_t i = members.size(); i-- > 0;) neurons[--starts[cells[i]]] = members[i];
}

}  // namespace spikemux::sim
