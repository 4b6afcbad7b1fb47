#include "simulator/engine/input/kept_sharing.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim {
namespace {

constexpr double cells_per_delivery_of_slice = 8;
/// Adding a helper's sums takes about as long as so many slices.
constexpr std::size_t slices_of_merge = 3;

double likely_deliveries(const KeptRows& rows, Interval steps) {
  if (rows.rests.empty()) return 0;
  const double part = 1.0 * steps.steps() / std::max(rows.delays.last, steps.steps());
  return part * static_cast<double>(rows.rests.size() * rows.rests.back().count);
}

}  // namespace

void KeptSharing::add_due(std::span<KeptRows> kept, Interval steps, SumBlock& sums,
                          const std::function<void()>& add_other) {
  cut(kept, steps);
  if (slices_.empty()) {
    add_other();
    for (KeptRows& rows : kept) rows.add_due(geometry_, grid_, steps, sums);
    return;
  }
  steps_ = steps;
  sums_ = &sums;
  next_slice_ = 0;
  {
    const std::unique_ptr<KeptSharing, void (*)(KeptSharing*)> closing(
        this, [](KeptSharing* self) { self->await_helpers(); });
    const std::lock_guard lock(adding_);
    wants_help_ = true;
    add_other();
    add_slices(sums);
  }
  join_slices(kept);
}

bool KeptSharing::help(SumBlock& scratch) {
  {
    const std::lock_guard lock(entrance_);
    if (!wants_help_) return false;
    // Helpers add their sums one after the other, so each further one must save more.
    if (next_slice_ + (helpers_ + 1) * slices_of_merge * (helpers_ + 2) > slices_.size())
      return wants_help_ = false;
    ++helpers_;
  }
  const std::unique_ptr<SumBlock, void (*)(SumBlock*)> clearing(&scratch,
                                                                [](SumBlock* own) { own->clear(); });
  const std::unique_ptr<Gate, void (*)(Gate*)> leaving(&left_, [](Gate* gate) { gate->advance(); });
  add_slices(scratch);
  const std::lock_guard lock(adding_);
  sums_->add_block(scratch);
  return true;
}

void KeptSharing::cut(std::span<KeptRows> kept, Interval steps) {
  slices_.clear();
  const auto slices_of = [&](const KeptRows& rows) {
    return likely_deliveries(rows, steps) * cells_per_delivery_of_slice / geometry_.block_cells();
  };
  double all = 0;
  for (const KeptRows& rows : kept) all += slices_of(rows);
  // Much is done before any helper comes.
  if (!geometry_.shares_work || all < 6 * slices_of_merge) return;
  for (KeptRows& rows : kept) {
    const std::size_t size = rows.rests.size();
    const std::size_t count = std::min(size, static_cast<std::size_t>(slices_of(rows)) + 1);
    const auto start = [&](std::size_t nth) { return rows.rests.data() + size * nth / count; };
    for (std::size_t nth = 0; nth < count; ++nth)
      slices_.push_back({{rows.store, rows.delays, {start(nth), start(nth + 1)}, rows.parts_due}, &rows});
  }
}

void KeptSharing::add_slices(SumBlock& sums) {
  for (std::size_t nth = next_slice_++; nth < slices_.size(); nth = next_slice_++)
    slices_[nth].rows.add_due(geometry_, grid_, steps_, sums);
}

void KeptSharing::await_helpers() {
  std::unique_lock lock(entrance_);
  wants_help_ = false;
  const std::uint32_t all = left_before_ += std::exchange(helpers_, 0);
  lock.unlock();
  for (std::uint32_t left = left_.value(); left != all; left = left_.value()) left_.wait_while(left);
}

void KeptSharing::join_slices(std::span<KeptRows> kept) {
  auto slice = slices_.begin();
  for (KeptRows& rows : kept) {
    const auto before = rows.parts_due;
    rows.rests.clear();
    for (; slice != slices_.end() && slice->whole == &rows; ++slice) {
      rows.rests.insert(rows.rests.end(), slice->rows.rests.begin(), slice->rows.rests.end());
      for (std::size_t age = 0; age < before.size(); ++age) {
        if (slice->rows.parts_due[age] != before[age]) rows.parts_due[age] = slice->rows.parts_due[age];
      }
    }
  }
}

}  // namespace spikemux::sim
