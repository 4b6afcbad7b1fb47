#include "simulator/space/curve.hpp"

#include <bit>
#include <numeric>

#include "simulator/space/cell_index.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t points_in_a_cell = 4;
constexpr int finest_level = 20;

unsigned gray_code(unsigned number) { return number ^ number >> 1; }

/// The curve visits a cube's parts in the order of a Gray code, which is mirrored and turned so that each
/// part begins where the last one ended.
struct Walk {
  /// `entry` has a bit for each axis along which the curve enters at the upper side.
  void visit(const GridShape& corner, int level, unsigned entry, unsigned turns) {
    if (!std::ranges::equal(corner, index.grid.columns, std::less())) return;
    if (level == 0) {
      const std::size_t cell =
          corner[0] + corner[1] * index.grid.stride(1) + corner[2] * index.grid.stride(2);
      order.insert(order.end(), index.neurons.begin() + index.starts[cell],
                   index.neurons.begin() + index.starts[cell + 1]);
      return;
    }
    const unsigned parts = 1U << axes, shift = (turns + 1) % axes;
    const auto turned = [&](unsigned bits) { return (bits << shift | bits >> (axes - shift)) % parts; };
    for (unsigned part = 0; part < parts; ++part) {
      GridShape own = corner;
      for (unsigned axis = 0; axis < most_axes; ++axis)
        own[axis] += ((turned(gray_code(part)) ^ entry) >> axis & 1) << (level - 1);
      const unsigned own_entry = part == 0 ? 0 : gray_code((part - 1) & ~1U);
      const unsigned own_turns = part == 0 ? 0 : std::countr_one((part - 1) | 1);
      visit(own, level - 1, entry ^ turned(own_entry), (shift + own_turns) % axes);
    }
  }

  const CellIndex& index;
  unsigned axes;
  std::vector<std::uint32_t>& order;
};

}  // namespace

std::vector<std::uint32_t> along_curve(const Points& points) {
  std::vector<std::uint32_t> order(points.coordinates().size() / points.axes());
  int level = 0;
  while (level < finest_level && CellGrid(points.box(), level).cells() * points_in_a_cell < order.size())
    ++level;
  std::iota(order.begin(), order.end(), 0);
  const CellIndex index(points, 0, order, level);
  order.clear();
  Walk{index, static_cast<unsigned>(points.axes()), order}.visit({}, level, 0, 0);
  return order;
}

}  // namespace spikemux::sim
