#include "simulator/engine/input/sum_block.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace spikemux::sim {

namespace {

/// With more listed cells, adding up their whole row is faster.
std::size_t most_listed(const InputGeometry& geometry) { return geometry.sign_cells / 32; }

/// In vectors. It may also be false for very large sums.
bool are_multiples(std::span<const double> sums, double quantum) {
  const double rounder = quantum * 0x1p52;
  std::uint64_t rests = 0;
  for (const double sum : sums)
    rests |= std::bit_cast<std::uint64_t>(std::abs(sum) + rounder - rounder - std::abs(sum));
  return rests == 0;
}

}  // namespace

SumBlock::SumBlock(const InputGeometry& geometry, const InputGrid& grid, std::byte* memory)
    : geometry_(geometry),
      grid_(grid),
      plane_cells_(geometry.block_cells()),
      usual_planes_(grid.usual_planes()),
      fine_cells_(grid.planes() > usual_planes_ ? geometry.window_steps : 0) {
  if (grid.unit() > 0) {
    counts_ = {reinterpret_cast<std::uint32_t*>(memory), plane_cells_};
  } else {
    doubles_ = {reinterpret_cast<double*>(memory), grid.planes() * plane_cells_};
  }
  std::fill_n(memory, bytes_for(geometry, grid), std::byte());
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
  for (std::size_t plane = usual_planes_; plane < grid_.planes(); ++plane) {
    if (doubles_[plane * plane_cells_ + cell] != 0) return;
  }
  std::vector<Cell>& listed = fine_cells_[row_at(cell)];
  if (listed.size() <= most_listed(geometry_)) return listed.push_back(cell);
  has_wide_weights_ = true;
}

void SumBlock::deal_out(Cell cell, double weight) {
  if (!fine_cells_.empty()) list_if_new(cell);
  grid_.add(std::exchange(doubles_[cell], 0), &doubles_[cell], plane_cells_);
  grid_.add(weight, &doubles_[cell], plane_cells_);
}

void SumBlock::add_doubles(std::span<double> weights, const Cell* cells) {
  if (!grid_.add_to_usual_planes(weights, cells, doubles_.data(), plane_cells_)) return;
  for (std::size_t i = 0; i < weights.size(); ++i) {
    if (weights[i] != 0) deal_out(cells[i], weights[i]);
  }
}

void SumBlock::add_sum(Cell cell, std::size_t plane, double sum) {
  use_doubles(row_at(cell));
  deal_out(cell, 0);
  grid_.sums().add_part(plane, sum, &doubles_[plane * plane_cells_ + cell], plane_cells_);
}

void SumBlock::add_up(Step step, std::span<const SourceId> neurons) {
  const Cell first = geometry_.row_of(step, false);
  const std::vector<Cell> listed =
      fine_cells_.empty() ? std::vector<Cell>() : std::exchange(fine_cells_[row_at(first)], {});
  if (grid_.adds_up_all() || listed.size() > most_listed(geometry_)) {
    return grid_.add_up(neurons, &doubles_[first], &doubles_[geometry_.row_of(step, true)], plane_cells_,
                        listed.empty() ? usual_planes_ : grid_.planes(),
                        rests_.empty() ? nullptr : &rests_[first]);
  }
  for (const Cell cell : listed) grid_.sums().add_up(&doubles_[cell], 1, plane_cells_);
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

  rests_ = std::vector<double>(with_rests && grid_.adds_up_all() ? plane_cells_ : 0);
  if (!rests_.empty()) rows.rests = rests_.data();
  for (Step step = steps.first; step <= steps.last; ++step) {
    move_counts(step);
    add_up(step, neurons);
  }
  std::erase_if(carried_rows_, is_due);
  rows.excitatory = doubles_.data();
  rows.inhibitory = doubles_.data() + geometry_.sign_cells;
  return rows;
}

std::size_t SumBlock::settle(Step step) {
  move_counts(step);
  if (fine_cells_.empty()) return grid_.planes();
  const Cell first = geometry_.row_of(step, false);
  const std::vector<Cell>& listed = fine_cells_[row_at(first)];
  if (grid_.adds_up_all()) return listed.empty() ? usual_planes_ : grid_.planes();
  const bool was_dealt_out = !listed.empty();
  const SumGrid::Plane plane = grid_.sums().plane(0);
  if (!was_dealt_out &&
      are_multiples(doubles_.subspan(first, std::size_t{2} * geometry_.sign_cells), plane.quantum))
    return usual_planes_;
  for (Cell cell = first, end = first + 2 * geometry_.sign_cells; cell < end; ++cell) {
    const bool has_fine_digits = plane.part_of(doubles_[cell]) != doubles_[cell];
    if (has_fine_digits) list_if_new(cell);
    if (has_fine_digits || was_dealt_out) grid_.sums().normalise(&doubles_[cell], plane_cells_);
  }
  return listed.empty() ? usual_planes_ : grid_.planes();
}

void SumBlock::add_steps(SumBlock& other, Interval steps) {
  for (Step step = steps.first; step <= steps.last; ++step) {
    const Cell first = geometry_.row_of(step, false);
    for (std::size_t plane = 0, planes = other.settle(step); plane < planes; ++plane) {
      const double* sums = other.sums_of(step, false, plane);
      for (Cell cell = 0; cell < 2 * geometry_.sign_cells; ++cell) {
        if (sums[cell] != 0) add_sum(first + cell, plane, sums[cell]);
      }
    }
  }
}

void SumBlock::add_block(const SumBlock& other) {
  const auto cells = static_cast<Cell>(plane_cells_);
  double* const sums = doubles_.data();
  const double* const terms = other.doubles_.data();
  has_wide_weights_ |= other.has_wide_weights_;
  if (!counts_.empty()) {
    add_all(true, 0, [&, counts = other.counts_.data()](const auto* /*sums*/, auto add) {
      for (Cell cell = 0; cell < cells; ++cell) add(cell, counts[cell]);
    });
  } else if (has_wide_weights_) {
    for (Cell cell = 0; cell < cells; ++cell) add_wide(sums, cell, terms[cell]);
  } else {
    std::transform(sums, sums + cells, terms, sums, std::plus());
  }

  const auto add_row = [&, row_cells = 2 * geometry_.sign_cells](std::uint32_t row, std::size_t plane) {
    for (Cell cell = row * row_cells; cell < (row + 1) * row_cells; ++cell) {
      if (const double sum = terms[plane * plane_cells_ + cell]; sum != 0) add_sum(cell, plane, sum);
    }
  };
  for (const std::uint32_t row : other.carried_rows_) add_row(row, 0);
  for (std::uint32_t row = 0; counts_.empty() && row < geometry_.window_steps; ++row) {
    const bool is_usual = fine_cells_.empty() || other.fine_cells_[row].empty();
    for (std::size_t plane = 1; plane < (is_usual ? usual_planes_ : grid_.planes()); ++plane)
      add_row(row, plane);
  }
}

void SumBlock::copy_from(const SumBlock& other) {
  for (const std::uint32_t row : other.carried_rows_) use_doubles(row);
  std::ranges::copy(other.counts_, counts_.begin());
  if (!doubles_.empty()) std::ranges::copy(other.doubles_, doubles_.begin());
  fine_cells_ = other.fine_cells_;
  has_wide_weights_ = other.has_wide_weights_;
}

void SumBlock::clear() {
  const bool is_usual = std::ranges::all_of(fine_cells_, &std::vector<Cell>::empty);
  std::ranges::fill(counts_, 0);
  std::ranges::fill(is_usual && counts_.empty() ? doubles_.first(usual_planes_ * plane_cells_) : doubles_, 0);
  carried_rows_.clear();
  for (std::vector<Cell>& listed : fine_cells_) listed.clear();
}

}  // namespace spikemux::sim
