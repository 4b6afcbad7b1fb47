#include "simulator/engine/input/kept_rows.hpp"

#include "simulator/engine/rows/packed_record.hpp"
#include "spikemux/prefetch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/input/kept_rows.cpp"
#include <hwy/foreach_target.h>

#include "simulator/engine/input/cells-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Rest = KeptRows::Rest;

/// So many deliveries are opened before they are added.
constexpr std::size_t staged_at_once = 256;
constexpr std::size_t lead_bytes = 64 * line_bytes;

std::size_t age_of(const KeptRows& rows, const Rest& rest, Step last) {
  return std::min<std::size_t>(last - rest.sent - rows.delays.first, rows.parts_due.size() - 1);
}

/// Asks for the lines that are likely to be due, one rest after the other.
class DueFetcher {
 public:
  DueFetcher(const KeptRows& rows, Step last)
      : rows_(rows), next_(rows.rests.data()), paged_(next_), end_(next_ + rows.rests.size()), last_(last) {
    for (std::size_t bytes = 0; bytes < lead_bytes && next_ != end_;) bytes += fetch_next();
  }

  HWY_INLINE std::size_t fetch_next() {
    while (next_ != end_ && next_->due > last_) ++next_;
    if (next_ == end_) return 0;
    if (paged_ - next_ < rests_of_pages / 2) find_pages();
    const Rest& rest = *next_++;
    const float likely = rows_.parts_due[age_of(rows_, rest, last_)] * static_cast<float>(rest.count);
    const std::size_t records =
        std::min(rest.count, static_cast<std::uint32_t>(1.1F * likely) + 2) + hn::Lanes(words);
    const std::size_t bytes = std::min(page_bytes, records * rows_.store->record_bytes());
    // Four at a time, though some hit the same line: that costs less than a branch that nothing can predict.
    for (std::size_t at = 0; at < bytes + line_bytes; at += 4 * line_bytes) {
      for (std::size_t line = 0; line < 4; ++line)
        prefetch(rest.records + std::min(at + line * line_bytes, bytes));
    }
    return bytes + line_bytes;
  }

 private:
  static constexpr std::ptrdiff_t rests_of_pages = 16;

  /// See RowBatches.
  void find_pages() {
    paged_ = std::max(paged_, next_);
    for (const Rest* last = paged_ + std::min(end_ - paged_, rests_of_pages); paged_ != last; ++paged_) {
      if (paged_->due <= last_) prefetch(paged_->records);
    }
  }

  const KeptRows& rows_;
  const Rest* next_;
  const Rest* paged_;
  const Rest* end_;
  Step last_;
};

struct Staged {
  HWY_NOINLINE void add_to(SumBlock& sums, const InputGrid& grid, std::size_t size) const {
    sums.add_all(are_coarse(grid, amounts.data(), size), size, [&](const auto* /*sums*/, auto add) {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < size; ++i) add(cells[i], amounts[i]);
    });
  }

  alignas(64) std::array<Cell, staged_at_once + most_lanes> cells;
  alignas(64) std::array<Amount, staged_at_once + most_lanes> amounts;
};

}  // namespace

void add_due_rows(KeptRows& rows, const InputGeometry& geometry, const InputGrid& grid, Interval steps,
                  SumBlock& sums) {
  Staged staged;
  std::size_t size = 0;
  with_opener(rows.store->format(), [&](auto open) SPIKEMUX_INLINE_LAMBDA {
    const AddressFormat format = rows.store->format();
    const std::size_t bytes = rows.store->record_bytes();
    const TargetCells target_cells(geometry);
    const float per_unit = per_unit_of(grid);
    const Step window_first = steps.first - (steps.first - 1) % geometry.window_steps;
    const auto end_row = hn::Set(ints, static_cast<std::int32_t>(steps.last + 1 - window_first));
    const WordVector row_cells = all(2 * geometry.sign_cells);
    DueFetcher fetcher(rows, steps.last);
    Rest* kept = rows.rests.data();
    for (const Rest& listed : rows.rests) {
      Rest rest = listed;
      if (rest.due <= steps.last) {
        fetcher.fetch_next();
        const WordVector to_row = all(rest.sent - window_first);
        for (std::size_t used = hn::Lanes(words); used == hn::Lanes(words);) {
          const Opened synapses = open(rest.records);
          const WordVector row = synapses.delays + to_row;
          hn::StoreU(row * row_cells + target_cells(synapses.targets, synapses.weights), words,
                     &staged.cells[size]);
          hn::StoreU(amounts_of(synapses.weights, per_unit), words, &staged.amounts[size]);
          const auto is_due = hn::Lt(hn::BitCast(ints, row), end_row);
          // A branch lets the next vector begin before this one is open.
          if (HWY_UNLIKELY(rest.count < hn::Lanes(words) || !hn::AllTrue(ints, is_due)))
            used =
                std::min<std::size_t>(rest.count, std::countr_one(bits_of(ints, is_due, hn::Lanes(words))));
          rest.records += used * bytes;
          rest.count -= used;
          if ((size += used) >= staged_at_once) staged.add_to(sums, grid, std::exchange(size, 0));
        }
        float& part_due = rows.parts_due[age_of(rows, rest, steps.last)];
        part_due +=
            (static_cast<float>(listed.count - rest.count) / static_cast<float>(listed.count) - part_due) / 8;
        rest.due = rest.sent + format.delay_of(load_unaligned<std::uint32_t>(rest.records));
      }
      *kept = rest;
      kept += rest.count > 0 ? 1 : 0;
    }
    rows.rests.resize(kept - rows.rests.data());
  });
  staged.add_to(sums, grid, size);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(add_due_rows);

void KeptRows::add_due(const InputGeometry& geometry, const InputGrid& grid, Interval steps, SumBlock& sums) {
  if (!rests.empty()) HWY_DYNAMIC_DISPATCH(add_due_rows)(*this, geometry, grid, steps, sums);
}

}  // namespace spikemux::sim
#endif
