// How the neurons at one end of a projection, the seekers, look for partners in the pool at its other end.
//
// The pool is sorted into cells, and a table bounds the kernel for a cell at each distance. A seeker draws
// candidates at the rate of those bounds, and keeps each with the rest of its chance. So cells and bounds
// change no distribution. But they decide which random numbers a pair gets: a change here changes records.
#pragma once

#include <cmath>
#include <functional>

#include "simulator/space/cell_index.hpp"

namespace spikemux::sim {

struct SearchTask {
  /// What the kernel's value is for a pair.
  enum class Kernel { probability, mean_count, relative_chance };

  const Located& seekers() const { return sources_seek ? geometry.sources : geometry.targets; }
  const Located& pool() const { return sources_seek ? geometry.targets : geometry.sources; }

  Geometry geometry;  ///< As the kernel sees it.
  bool sources_seek = false;
  std::uint32_t pool_size = 0;
  std::optional<Mask> mask;  ///< Its offsets lead from the seeker ...
  Torus torus;               ///< ... on this, whose first period holds the pool.
  Kernel kernel = Kernel::probability;
  std::uint32_t degree = 0;  ///< With relative chances: the partners of each seeker.
  bool allow_autapses = true;
  bool allow_multapses = true;
  // Where the mask is to do better than NEST's: see wrapped_mask.hpp.
  bool holds_once = false;
  bool tries_further_images = false;
};

class Search : public SearchTask {
 public:
  struct Bound {
    double value = 0;
    double rate = 0;  ///< The mean number of draws of each neuron. Infinite if each is simply taken.
  };
  /// No pair that is so far apart has a larger value.
  using KernelBound = std::function<double(const Separation&)>;
  using IndexOfLevel = std::function<std::shared_ptr<const CellIndex>(int)>;

  Search(SearchTask task, const KernelBound& kernel_bound, const IndexOfLevel& index_of_level);

  const CellIndex& index() const { return *index_; }
  /// About which share of the seekers have one of so many equal patches of the pool near them.
  double share_in_reach(double patches) const;

  /// For a seeker at `coordinate`, a column's part of its cells' positions in near_bounds(). None if it is
  /// far.
  std::optional<std::uint32_t> bound_offset(double coordinate, std::uint32_t column, std::size_t axis) const {
    double apart = std::abs(index_->grid.middle_of(column, axis) - coordinate);
    if (const double period = geometry.period[axis]; period != 0) {
      if (apart > period) apart = std::fmod(apart, period);
      apart = std::min(apart, period - apart);
    }
    const double bin = std::max(0.0, (apart - first_bin_[axis]) * bins_per_length_);
    if (bin >= bins_[axis]) return {};
    return static_cast<std::uint32_t>(bin) * strides_[axis];
  }
  std::span<const Bound> near_bounds() const { return near_bounds_; }
  /// Of all cells in a far column.
  const Bound& far_bound() const { return far_bound_; }

 private:
  double bound_within(const KernelBound& kernel_bound, const Box& apart) const;
  /// Of the pairs that along some axis are `reach` further apart than the nearest.
  double bound_beyond(const KernelBound& kernel_bound, double reach) const;
  double choose_reach(const KernelBound& kernel_bound) const;
  /// About how many partners a seeker has that are near, or somewhat more.
  double partners_within(const KernelBound& kernel_bound) const;
  /// How much of the pool's side a seeker looks at.
  double window(std::size_t axis) const;
  int choose_level(double partners, std::size_t most_cells) const;
  void fill_table(const KernelBound& kernel_bound);
  Bound with_rate(double bound) const;

  double top_ = 0;  ///< The bound of all pairs.
  Box near_;        ///< Pairs that are further apart along some axis are far.
  std::shared_ptr<const CellIndex> index_;
  GridShape bins_ = {1, 1, 1};
  GridShape strides_ = {};
  Point first_bin_ = {};  ///< Where it begins, as a distance to the middle of a column.
  double bins_per_length_ = 0;
  std::vector<Bound> near_bounds_;
  Bound far_bound_;
};

}  // namespace spikemux::sim
