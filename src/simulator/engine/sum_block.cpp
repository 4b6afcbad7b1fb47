#include "simulator/engine/sum_block.hpp"

namespace spikemux::sim {

SumBlock::SumBlock(const InputGeometry& geometry, const InputGrid& grid)
    : geometry_(geometry),
      grid_(grid),
      plane_cells_(geometry.block_cells()),
      sums_(grid.planes() * plane_cells_) {
  // A page that is read before it is written is mapped twice, and the second time interrupts every worker.
  std::fill_n(sums_.data(), used_planes(grid) * plane_cells_, 0);
}

void SumBlock::list_if_new(Cell cell) {
  for (std::size_t plane = 1; plane < grid_.planes(); ++plane) {
    if (*sum(cell, plane) != 0) return;
  }
  fine_cells_.push_back(cell);
}

void SumBlock::add_fine(Cell cell, float weight) {
  if (!grid_.adds_up_all() && grid_.has_fine_digits(weight)) list_if_new(cell);
  grid_.add(weight, &sums_[cell], plane_cells_);
}

void SumBlock::add_sum(Cell cell, std::size_t plane, double sum) {
  if (!grid_.adds_up_all() && plane > 0) list_if_new(cell);
  sums_[plane * plane_cells_ + cell] += sum;
}

InputRows SumBlock::take(Interval steps, std::span<const SourceId> neurons) {
  const Step rows = geometry_.window_steps;
  const Cell row_cells = 2 * geometry_.sign_cells;
  for (Step step = steps.first; grid_.adds_up_all() && step <= steps.last; ++step) {
    grid_.add_up(neurons, &sums_[geometry_.row_of(step, false)], &sums_[geometry_.row_of(step, true)],
                 plane_cells_);
  }
  std::erase_if(fine_cells_, [&](Cell cell) {
    const bool is_due = (cell / row_cells + rows - steps.first % rows) % rows < steps.steps();
    if (is_due) grid_.add_up(&sums_[cell], plane_cells_);
    return is_due;
  });
  return {.excitatory = sums_.data(),
          .inhibitory = sums_.data() + geometry_.sign_cells,
          .stride = row_cells,
          .rows = rows,
          .limit = grid_.limit()};
}

void SumBlock::copy_from(const SumBlock& other) {
  std::ranges::copy(other.sums_, sums_.begin());
  fine_cells_ = other.fine_cells_;
}

void SumBlock::clear() {
  std::ranges::fill(sums_, 0);
  fine_cells_.clear();
}

}  // namespace spikemux::sim
