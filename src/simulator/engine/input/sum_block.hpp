// The exact sums of the input that reaches one tile in one window. InputGeometry has their layout.
//
// If the model's weights have a unit, the sums are 32-bit counts of it, which take half the cache. Only the
// rare rows in which one of those has carried are doubles then. Otherwise all are, in the grid's planes.
//
// The grid must hold the largest sum beside the smallest weight, but one cell hardly ever gets both. So a
// float32 goes whole into the first plane while that addition is exact. Only a cell where it is not has its
// digits dealt out, and is listed to be added up. journal/wide-weights.md has the measurements.
#pragma once

#include <bit>
#include <cmath>
#include <vector>

#include "simulator/dynamics/input/input_rows.hpp"
#include "simulator/engine/layout/input_geometry.hpp"
#include "simulator/numerics/inexact_flag.hpp"

namespace spikemux::sim {

/// What a delivery adds: its size in the grid's units if there are any, else the bits of its float32.
using Amount = std::uint32_t;

class SumBlock {
 public:
  static std::size_t bytes_for(const InputGeometry& geometry, const InputGrid& grid) {
    return grid.planes() * geometry.block_cells() * InputGeometry::cell_bytes(grid);
  }

  /// A float32 of this size has all its digits in the first plane.
  static float smallest_coarse(const InputGrid& grid) {
    return static_cast<float>(grid.quanta().front() * 0x1p23);
  }

  /// `memory` has that many bytes.
  SumBlock(const InputGeometry& geometry, const InputGrid& grid, std::byte* memory);

  /// Calls `for_each(sums, add)`, which is to call add(cell, amount). `sums` is for prefetching, and its
  /// type tells counts from doubles. `are_coarse` promises that no weight but 0 is below smallest_coarse().
  /// Unless `batch_size` is 0, it is the number of those calls, and `for_each` must be able to repeat them.
  template <class ForEach>
  [[gnu::flatten]] void add_all(bool are_coarse, std::size_t batch_size, ForEach for_each) {
    if (std::uint32_t* counts = counts_.data()) {
      return for_each(counts, [this, counts](std::size_t cell, Amount amount) {
        if (__builtin_add_overflow(counts[cell], amount, &counts[cell])) [[unlikely]]
          carry(counts + cell);
      });
    }
    double* sums = doubles_.data();
    if (grid_.planes() == 1 || (are_coarse && usual_planes_ == 1 && !has_wide_weights_))
      return for_each(sums, [sums](Cell cell, Amount amount) { sums[cell] += std::bit_cast<float>(amount); });
    if (usual_planes_ == 2) {
      return for_each(sums, [this, sums, fine = sums + plane_cells_, first = grid_.sums().plane(0),
                             second = grid_.sums().plane(1)](Cell cell, Amount amount) {
        const double weight = std::bit_cast<float>(amount);
        const double part = first.part_of(weight), rest = weight - part;
        if (second.part_of(rest) != rest) [[unlikely]]
          return deal_out(cell, weight);
        sums[cell] += part;
        grid_.sums().add_part(1, rest, fine + cell, plane_cells_);
      });
    }
    if (!has_wide_weights_) {
      return for_each(sums, [this, sums, coarse = smallest_coarse(grid_)](Cell cell, Amount amount) {
        const auto weight = std::bit_cast<float>(amount);
        if (std::abs(weight) < coarse && weight != 0) [[unlikely]]
          return deal_out(cell, weight);
        sums[cell] += weight;
      });
    }
    if (try_as_a_whole(batch_size, for_each)) return;
    for_each(sums,
             [this, sums](Cell cell, Amount amount) { add_wide(sums, cell, std::bit_cast<float>(amount)); });
  }
  /// For prefetching, also while another worker adds to it.
  std::span<const std::byte> first_plane() const {
    return counts_.empty() ? std::as_bytes(doubles_.first(plane_cells_)) : std::as_bytes(counts_);
  }
  /// For InputGrid::has_doubles(). It overwrites the weights.
  void add_doubles(std::span<double> weights, const Cell* cells);
  /// Adds one of those that sums_of() gave.
  void add_sum(Cell cell, std::size_t plane, double sum);

  /// What the tile's neurons get in `steps`. The caller zeroes those rows.
  InputRows take(Interval steps, std::span<const SourceId> neurons, bool with_rests);
  /// Brings a step's sums into a form that does not depend on the order of their terms. Returns the number of
  /// planes that may have digits.
  std::size_t settle(Step step);
  /// After settle().
  const double* sums_of(Step step, bool inhibitory, std::size_t plane) const {
    return &doubles_[plane * plane_cells_ + geometry_.row_of(step, inhibitory)];
  }
  /// Adds the sums of `steps` in a block that may have other rows, and settles those.
  void add_steps(SumBlock& other, Interval steps);
  /// For a block of the same geometry.
  void add_block(const SumBlock& other);
  void copy_from(const SumBlock& other);
  void clear();

 private:
  /// Adds a batch to the first plane, and then asks the processor whether it has rounded. If so, or if that
  /// is not worth a try, it returns false and leaves the sums as they were.
  template <class ForEach>
  bool try_as_a_whole(std::size_t size, ForEach for_each) {
    constexpr std::size_t fewest = 24, most = 1024;
    constexpr std::uint64_t pause = 16;  // in batches, since a failure costs as much as two or three
    if (size < fewest || size > most || ++batches_ < next_try_) return false;
    double* const sums = doubles_.data();
    double before[most];
    if (is_done_exactly([&] {
          double* next = before;
          for_each(sums, [sums, &next](std::size_t cell, Amount amount) {
            const double sum = *next++ = sums[cell];
            sums[cell] = sum + std::bit_cast<float>(amount);
          });
        })) [[likely]]
      return true;
    Cell cells[most];
    std::size_t left = 0;
    for_each(sums, [&](Cell cell, Amount) { cells[left++] = cell; });
    while (left-- > 0) sums[cells[left]] = before[left];
    next_try_ = batches_ + pause;
    return false;
  }

  [[gnu::always_inline]] void add_wide(double* sums, Cell cell, double weight) {
    const double before = sums[cell], after = before + weight;
    // Taking the larger term away again is exact, and shows what the smaller has lost.
    if (std::islessgreater(after - before, weight) || std::islessgreater(after - weight, before)) [[unlikely]]
      return deal_out(cell, weight);
    sums[cell] = after;
  }
  [[gnu::cold, gnu::noinline]] void carry(const std::uint32_t* count);
  /// Before a row of doubles is changed or read, if there are counts.
  void use_doubles(std::uint32_t row);
  void move_counts(Step step);
  [[gnu::noinline]] void deal_out(Cell cell, double weight);
  /// Before a plane beyond the usual ones is changed.
  void list_if_new(Cell cell);
  void add_up(Step step, std::span<const SourceId> neurons);
  std::uint32_t row_at(Cell cell) const { return cell / (2 * geometry_.sign_cells); }
  bool is_among(Interval steps, std::uint32_t row) const;

  const InputGeometry& geometry_;
  const InputGrid& grid_;
  std::size_t plane_cells_;
  std::size_t usual_planes_;
  bool has_wide_weights_ = false;  // Until many cells have been listed, the first plane keeps to its quantum.
  std::uint64_t batches_ = 0;      // that were long enough for a try
  std::uint64_t next_try_ = notes_rounding() ? 0 : UINT64_MAX;
  std::span<std::uint32_t> counts_;
  std::span<double> doubles_;                  // plane by plane
  std::vector<double> rests_;                  // of the last take(), if that asked for them
  std::vector<double> carried_;                // holds those if there are counts, once it is needed
  std::vector<std::uint32_t> carried_rows_;    // that may not be zero there
  std::vector<std::vector<Cell>> fine_cells_;  // by row, those with digits beyond the usual planes
};

}  // namespace spikemux::sim
