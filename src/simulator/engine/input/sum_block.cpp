#include "simulator/engine/input/sum_block.hpp"

#include <utility>

namespace spikemux::sim {

SumBlock::SumBlock(const InputGeometry& geometry, const InputGrid& grid, std::byte* memory)
    : geometry_(geometry),
      grid_(grid),
      plane_cells_(geometry.block_cells()),
      adds_up_all_(grid.adds_up_all()) {
  if (grid.unit() > 0) {
    counts_ = {reinterpret_cast<std::uint32_t*>(memory), plane_cells_};
  } else {
    doubles_ = {reinterpret_cast<double*>(memory), grid.planes() * plane_cells_};
  }
  clear();
}

void SumBlock::use_doubles(std::uint32_t row) {
  if (counts_.empty()) return;
  carried_.resize(plane_cells_);
  doubles_ = carried_;
  if (std::ranges::find(carried_rows_, row) == carried_rows_.end()) carried_rows_.push_back(row);
}

void SumBlock::carry(const std::uint32_t* count) {
  const auto cell = static_cast<Cell>(count - counts_.data());
  const bool inhibitory = cell / geometry_.sign_cells % 2 != 0;
  add_sum(cell, 0, grid_.unit() * (inhibitory ? -0x1p32 : 0x1p32));
}

void SumBlock::move_counts(Step step) {
  if (counts_.empty()) return;
  use_doubles(row_at(geometry_.row_of(step, false)));
  for (const bool inhibitory : {false, true}) {
    const double unit = inhibitory ? -grid_.unit() : grid_.unit();
    const Cell first = geometry_.row_of(step, inhibitory);
    for (Cell cell = first, end = first + geometry_.sign_cells; cell < end; ++cell)
      doubles_[cell] += unit * std::exchange(counts_[cell], 0);
  }
}

void SumBlock::list_if_new(Cell cell) {
  for (std::size_t plane = 1; plane < grid_.planes(); ++plane) {
    if (doubles_[plane * plane_cells_ + cell] != 0) return;
  }
  fine_cells_.push_back(cell);
  // Adding up one cell by itself takes as long as so many in a row.
  constexpr std::size_t cells_per_listed = 64;
  adds_up_all_ = fine_cells_.size() > plane_cells_ / cells_per_listed;
  if (adds_up_all_) fine_cells_.clear();
}

void SumBlock::add_fine(Cell cell, float weight) {
  if (!adds_up_all_ && grid_.has_fine_digits(weight)) list_if_new(cell);
  grid_.add(weight, &doubles_[cell], plane_cells_);
}

void SumBlock::add_sum(Cell cell, std::size_t plane, double sum) {
  use_doubles(row_at(cell));
  if (!adds_up_all_ && plane > 0) list_if_new(cell);
  grid_.add_part(plane, sum, &doubles_[plane * plane_cells_ + cell], plane_cells_);
}

bool SumBlock::is_among(Interval steps, std::uint32_t row) const {
  const Step rows = geometry_.window_steps;
  return (row + rows - (steps.first - 1) % rows) % rows < steps.steps();
}

InputRows SumBlock::take(Interval steps, std::span<const SourceId> neurons, bool with_rests) {
  InputRows rows = {.stride = std::size_t{2} * geometry_.sign_cells,
                    .rows = geometry_.window_steps,
                    .limit = grid_.limit()};
  const auto is_due = [&](std::uint32_t row) { return is_among(steps, row); };
  if (!counts_.empty() && std::ranges::none_of(carried_rows_, is_due)) {
    rows.excitatory_units = counts_.data();
    rows.inhibitory_units = counts_.data() + geometry_.sign_cells;
    rows.unit = grid_.unit();
    return rows;
  }

  rests_ = std::vector<double>(with_rests && adds_up_all_ ? plane_cells_ : 0);
  if (!rests_.empty()) rows.rests = rests_.data();
  for (Step step = steps.first; step <= steps.last; ++step) {
    move_counts(step);
    if (!adds_up_all_) continue;
    grid_.add_up(neurons, &doubles_[geometry_.row_of(step, false)], &doubles_[geometry_.row_of(step, true)],
                 plane_cells_, rests_.empty() ? nullptr : &rests_[geometry_.row_of(step, false)]);
  }
  std::erase_if(carried_rows_, is_due);
  std::erase_if(fine_cells_, [&](Cell cell) {
    if (is_due(row_at(cell))) grid_.add_up(&doubles_[cell], plane_cells_);
    return is_due(row_at(cell));
  });
  rows.excitatory = doubles_.data();
  rows.inhibitory = doubles_.data() + geometry_.sign_cells;
  return rows;
}

const double* SumBlock::sums_of(Step step, bool inhibitory, std::size_t plane) {
  move_counts(step);
  return &doubles_[plane * plane_cells_ + geometry_.row_of(step, inhibitory)];
}

void SumBlock::copy_from(const SumBlock& other) {
  for (const std::uint32_t row : other.carried_rows_) use_doubles(row);
  std::ranges::copy(other.counts_, counts_.begin());
  if (!doubles_.empty()) std::ranges::copy(other.doubles_, doubles_.begin());
  fine_cells_ = other.fine_cells_;
  adds_up_all_ = other.adds_up_all_;
}

void SumBlock::clear() {
  std::ranges::fill(counts_, 0);
  std::ranges::fill(doubles_, 0);
  carried_rows_.clear();
  fine_cells_.clear();
}

}  // namespace spikemux::sim
