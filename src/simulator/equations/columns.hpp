// The slots of a program, for run_columns().
#pragma once

#include <hwy/aligned_allocator.h>

#include <algorithm>
#include <new>

#include "simulator/equations/program.hpp"

namespace spikemux::sim::equations {

/// Those of a small program lie on the stack, where they stay in the worker's cache.
class Columns {
 public:
  /// With the program's numbers in the first `lanes`.
  Columns(const Program& program, std::size_t lanes) : lanes_(lanes) {
    if (program.slots > slots_on_stack) {
      heap_ = hwy::AllocateAligned<double>(program.slots * column_lanes);
      if (!heap_) throw std::bad_alloc();
      values_ = heap_.get();
    }
    for (const auto& [slot, value] : program.numbers) fill(slot, value);
  }
  Columns(const Columns&) = delete;
  Columns& operator=(const Columns&) = delete;

  double* operator[](std::size_t slot) const { return values_ + slot * column_lanes; }
  void fill(std::size_t slot, double value) const { std::fill_n((*this)[slot], lanes_, value); }

 private:
  static constexpr std::size_t slots_on_stack = 96;

  alignas(64) double stack_[slots_on_stack * column_lanes];
  hwy::AlignedFreeUniquePtr<double[]> heap_;
  double* values_ = stack_;
  std::size_t lanes_;
};

}  // namespace spikemux::sim::equations
