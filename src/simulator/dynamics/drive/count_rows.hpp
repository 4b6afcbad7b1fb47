// Spike counts that are drawn ahead for a subgroup: a byte for each neuron and step, for consecutive blocks
// of steps.
#pragma once

#include <cstring>

#include "simulator/dynamics/drive/poisson.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

inline void prefetch_range(const void* start, std::size_t bytes) {
  for (std::size_t i = 0; i < bytes; i += line_bytes) prefetch(static_cast<const std::byte*>(start) + i);
}

class CountRows {
 public:
  /// Enough for any `steps` consecutive steps.
  static constexpr std::uint32_t blocks_for(Step steps) {
    return (steps + 2 * block_steps - 2) / block_steps;
  }

  CountRows() = default;
  CountRows(std::size_t stride, std::uint32_t blocks)
      : stride_(stride), capacity_(blocks), cells_(blocks * block_steps * stride) {}

  std::uint32_t capacity() const { return capacity_; }

  /// Works towards holding the blocks `first` ... `last`, which must fit. Returns false if it holds them.
  /// Otherwise it calls `draw(block, rows)` for the first one that it lacks.
  template <class Draw>
  bool add_missing(std::uint32_t first, std::uint32_t last, Draw draw) {
    if (first < first_ || first >= end_) first_ = end_ = first;
    if (last < end_) return false;
    if (last >= first_ + capacity_) {
      std::memmove(cells_.data(), row(first * block_steps), (end_ - first) * block_steps * stride_);
      first_ = first;
    }
    draw(end_, row(end_ * block_steps));
    ++end_;
    return true;
  }

  bool holds(Interval steps) const {
    return steps.first / block_steps >= first_ && steps.last / block_steps < end_;
  }

  /// The rows of `steps`, which must fit. What it lacks is drawn into `scratch`, and only the last block is
  /// kept. So a large network's counts do not go to memory and back.
  template <class Draw>
  const std::uint8_t* pass_through(Interval steps, std::uint8_t* scratch, Draw draw) {
    const std::uint32_t first = steps.first / block_steps, last = steps.last / block_steps;
    const std::size_t block_bytes = block_steps * stride_;
    std::uint32_t block = first;
    if (holds({steps.first, steps.first})) {
      std::memcpy(scratch, row(first * block_steps), (end_ - first) * block_bytes);
      block = end_;
    }
    for (; block <= last; ++block) draw(block, scratch + (block - first) * block_bytes);
    std::memcpy(cells_.data(), scratch + (last - first) * block_bytes, block_bytes);
    first_ = last;
    end_ = last + 1;
    return scratch + steps.first % block_steps * stride_;
  }

  /// Asks for what it holds of `steps`, or else for the block that it will keep.
  void prefetch_for(Interval steps) {
    if (holds(steps)) return prefetch_range(row(steps.first), steps.steps() * stride_);
    prefetch_range(cells_.data(), block_steps * stride_);
  }

  /// The rows of later steps follow it.
  std::uint8_t* row(Step step) { return &cells_[(step - first_ * block_steps) * stride_]; }
  std::size_t bytes() const { return cells_.bytes(); }

 private:
  std::size_t stride_ = 0;
  std::uint32_t capacity_ = 0;
  std::uint32_t first_ = 0;  ///< It holds the blocks from this one ...
  std::uint32_t end_ = 0;    ///< ... up to before this.
  LargeArray<std::uint8_t> cells_;
};

}  // namespace spikemux::sim
