#include "simulator/space/search.hpp"

#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

constexpr double bins_per_column = 2;
/// From this bound on, it is faster to try every neuron than to draw which.
constexpr double likely = 0.6;
/// With so many neurons in their cells, clusters get smaller ones, however many that leaves empty.
constexpr double crowded = 32;
/// Without a mask, a seeker asks each column whether it is near.
constexpr int finest_level_without_mask = 9;
constexpr int finest_level = 20;

/// Calls `visit(bins)` for each combination, of which the first axis runs fastest.
template <class Visit>
void for_each_bin(const GridShape& bins, const Visit& visit) {
  for (std::uint32_t z = 0; z < bins[2]; ++z) {
    for (std::uint32_t y = 0; y < bins[1]; ++y) {
      for (std::uint32_t x = 0; x < bins[0]; ++x) visit(GridShape{x, y, z});
    }
  }
}

}  // namespace

Search::Search(SearchTask task, const KernelBound& kernel_bound, const IndexOfLevel& index_of_level)
    : SearchTask(std::move(task)), near_(geometry.separation.apart) {
  top_ = bound_within(kernel_bound, near_);
  const double reach = choose_reach(kernel_bound);
  for (ValueRange& side : near_) side.high = std::min(side.high, side.low + reach);
  const double partners = kernel == Kernel::relative_chance ? degree : partners_within(kernel_bound);
  index_ = index_of_level(choose_level(partners, pool_size / 2));
  if (index_->crowding() > crowded) index_ = index_of_level(choose_level(partners, SIZE_MAX));
  fill_table(kernel_bound);
  far_bound_ = with_rate(bound_beyond(kernel_bound, reach));
}

double Search::bound_within(const KernelBound& kernel_bound, const Box& apart) const {
  const std::optional<Separation> some = geometry.separation.narrowed(apart);
  return some ? std::clamp(kernel_bound(*some), 0.0, kernel == Kernel::probability ? 1 : infinity) : 0;
}

double Search::bound_beyond(const KernelBound& kernel_bound, double reach) const {
  double bound = 0;
  for (std::size_t axis = 0; axis < geometry.axes(); ++axis) {
    Box far = geometry.separation.apart;
    far[axis] = {far[axis].low + reach - geometry.slack, infinity};
    bound = std::max(bound, bound_within(kernel_bound, far));
  }
  return bound;
}

// The shortest beyond which a seeker draws one candidate at most. The whole pool can then stand for the far
// cells, however many they are.
double Search::choose_reach(const KernelBound& kernel_bound) const {
  constexpr double shrinking = 0.875;
  constexpr int most_steps = 80;
  const double allowed = (kernel == Kernel::relative_chance ? top_ / 16 : 1) / pool_size;
  double reach = infinity, shorter = 0;
  for (const ValueRange side : geometry.separation.apart) shorter = std::max(shorter, side.high - side.low);
  for (int step = 0; step < most_steps; ++step) {
    shorter *= shrinking;
    if (bound_beyond(kernel_bound, shorter) > allowed) break;
    reach = shorter;
  }
  return reach;
}

double Search::window(std::size_t axis) const {
  const ValueRange side = pool().points->box()[axis];
  const double length = std::min(side.high - side.low, 2 * near_[axis].high);
  return mask ? std::min(length, mask->box()[axis].high - mask->box()[axis].low) : length;
}

double Search::share_in_reach(double patches) const {
  Point parts = {1, 1, 1};  // of the sides, which a patch covers
  const auto length = [&](std::size_t axis) {
    return pool().points->box()[axis].high - pool().points->box()[axis].low;
  };
  for (int halving = 0; std::ldexp(1, halving) < patches; ++halving) {
    const std::size_t longest = std::ranges::max(
        std::array{0, 1, 2}, {}, [&](std::size_t axis) { return parts[axis] * length(axis); });
    parts[longest] /= std::min(2.0, std::ldexp(patches, -halving));
  }
  double share = 1;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    if (length(axis) > 0) share *= std::min(1.0, parts[axis] + window(axis) / length(axis));
  }
  return share;
}

double Search::partners_within(const KernelBound& kernel_bound) const {
  GridShape bins = {1, 1, 1};
  double neurons = pool_size;  // in a bin
  for (std::size_t axis = 0; axis < geometry.axes(); ++axis) {
    const ValueRange side = pool().points->box()[axis];
    bins[axis] = geometry.axes() == most_axes ? 5 : 8;
    neurons *= (side.high > side.low ? window(axis) / (side.high - side.low) : 1) / bins[axis];
  }
  double partners = 0;
  for_each_bin(bins, [&](const GridShape& bin) {
    Box apart;
    for (std::size_t axis = 0; axis < most_axes; ++axis) {
      const double width = (near_[axis].high - near_[axis].low) / bins[axis];
      apart[axis] = {near_[axis].low + bin[axis] * width, near_[axis].low + (bin[axis] + 1) * width};
    }
    partners += neurons * bound_within(kernel_bound, apart);
  });
  return partners;
}

// Smaller cells have tighter bounds, but a seeker must list more of them.
int Search::choose_level(double partners, std::size_t most_cells) const {
  const double most_listed = std::min(64 + 2 * partners, 4096.0);
  int level = 0;
  for (; geometry.axes() > 0 && level < (mask ? finest_level : finest_level_without_mask); ++level) {
    const CellGrid finer(pool().points->box(), level + 1);
    double listed = 1;
    for (std::size_t axis = 0; axis < geometry.axes(); ++axis) listed *= window(axis) / finer.width + 1;
    if (listed > most_listed || finer.cells() > most_cells) break;
  }
  return level;
}

void Search::fill_table(const KernelBound& kernel_bound) {
  constexpr double most_bins = 1 << 14;  // The seekers may lie far wider apart than the pool's columns.
  const double column = index_->grid.width;
  const auto bins_along = [&](std::size_t axis, double width) {
    return std::floor((near_[axis].high - near_[axis].low) / width) + 1;
  };
  double width = column / bins_per_column;
  while (bins_along(0, width) * bins_along(1, width) * bins_along(2, width) > most_bins) width *= 2;
  bins_per_length_ = 1 / width;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    bins_[axis] = static_cast<std::uint32_t>(bins_along(axis, width));
    strides_[axis] = axis == 0 ? 1 : strides_[axis - 1] * bins_[axis - 1];
    first_bin_[axis] = near_[axis].low + column / 2;
  }
  for_each_bin(bins_, [&](const GridShape& bin) {
    Box apart;
    for (std::size_t axis = 0; axis < most_axes; ++axis) {
      const double nearest = near_[axis].low + bin[axis] * width;
      apart[axis] = {nearest - geometry.slack, nearest + width + column + geometry.slack};
    }
    near_bounds_.push_back(with_rate(bound_within(kernel_bound, apart)));
  });
}

Search::Bound Search::with_rate(double bound) const {
  if (bound == 0) return {};
  if (kernel == Kernel::mean_count) return {bound, bound};
  if (kernel == Kernel::relative_chance) return {bound, bound / top_};
  // So a neuron is drawn at least once with the probability `bound`.
  return bound < likely ? Bound{bound, -math::log1p(-bound)} : Bound{1, infinity};
}

}  // namespace spikemux::sim
