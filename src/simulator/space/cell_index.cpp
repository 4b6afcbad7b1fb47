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
    : grid(points.box(), level), neurons(members.size(), RaggedEnd::thrifty) {
  std::vector<std::uint64_t> cells(members.size());
  for (std::size_t axis = 0; axis < points.axes(); ++axis) {
    const std::size_t stride = grid.stride(axis);
    for (std::size_t i = 0; i < members.size(); ++i)
      cells[i] += stride * grid.column_of(points.at(members[i] - first, axis), axis);
  }
  if (grid.cells() > members.size()) {
    listed = cells;
    std::ranges::sort(listed);
    listed.erase(std::unique(listed.begin(), listed.end()), listed.end());
    listed.shrink_to_fit();
    for (std::uint64_t& cell : cells) cell = std::ranges::lower_bound(listed, cell) - listed.begin();
  }
  starts.resize((listed.empty() ? grid.cells() : listed.size()) + 1);
  for (const std::uint64_t cell : cells) ++starts[cell];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (std::size_t i = members.size(); i-- > 0;) neurons[--starts[cells[i]]] = members[i];
}

double CellIndex::crowding() const {
  std::uint64_t squares = 0;
  for (std::size_t cell = 1; cell < starts.size(); ++cell)
    squares += std::uint64_t{starts[cell] - starts[cell - 1]} * (starts[cell] - starts[cell - 1]);
  return static_cast<double>(squares) / starts.back();
}

}  // namespace spikemux::sim
