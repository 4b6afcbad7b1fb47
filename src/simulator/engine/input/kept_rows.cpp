#include "simulator/engine/input/kept_rows.hpp"

#include "simulator/engine/rows/packed_record.hpp"
#include "simulator/engine/knob.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/input/kept_rows.cpp"
#include <hwy/foreach_target.h>

#include "simulator/engine/input/cells-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using Rest = KeptRows::Rest;

/// So many deliveries are opened before they are added.
constexpr std::size_t staged_at_once = 128;

std::size_t age_of(const KeptRows& rows, const Rest& rest, Step last) {
  return std::min<std::size_t>(last - rest.sent - rows.delays.first, rows.parts_due.size() - 1);
}

/// Asks for the lines that are likely to be due, a few at a time, so that memory works while the core does.
class DueFetcher {
 public:
  DueFetcher(const KeptRows& rows, Step last)
      : rows_(rows), next_(rows.rests.data()), end_(next_ + rows.rests.size()), last_(last) {
    fetch(DLEAD);
  }

  /// Before a rest is read. Where the guesses were too large, the reader would catch up.
  void keep_ahead_of(const Rest& rest) {
    while (next_ <= &rest) fetch(DLEAD);
  }
  HWY_INLINE void fetch(std::size_t lines) {
    for (; lines > 0 && (at_ < stop_ || move_on()); --lines, at_ += line_bytes) fetch_line(at_);
  }

 private:
  static constexpr std::size_t lead_lines = 40;

  HWY_INLINE bool move_on() {
    while (next_ != end_ && next_->due > last_) ++next_;
    if (next_ == end_) return false;
    const Rest& rest = *next_++;
    const float likely = rows_.parts_due[age_of(rows_, rest, last_)] * static_cast<float>(rest.count);
    const std::size_t records =
        std::min<std::size_t>(rest.count, static_cast<std::uint32_t>(1.1F * likely) + 2) + hn::Lanes(words);
    at_ = rest.records - reinterpret_cast<std::uintptr_t>(rest.records) % line_bytes;
    stop_ = rest.records + records * rows_.store->record_bytes();
    return true;
  }

  const KeptRows& rows_;
  const Rest* next_;
  const Rest* end_;
  Step last_;
  const std::byte* at_ = nullptr;
  const std::byte* stop_ = nullptr;
};

struct Staged {
  HWY_NOINLINE void add_to(SumBlock& sums, std::size_t size) const {
    sums.add_all([&](const auto* /*sums*/, auto add) {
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
    std::size_t unfetched_bytes = 0;
    Rest* kept = rows.rests.data();
    for (const Rest& listed : rows.rests) {
      Rest rest = listed;
      if (rest.due <= steps.last) {
        fetcher.keep_ahead_of(listed);
        unfetched_bytes += 3 * line_bytes / 2;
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
          unfetched_bytes += hn::Lanes(words) * bytes * 9 / 8;
          fetcher.fetch(unfetched_bytes / line_bytes);
          unfetched_bytes %= line_bytes;
          if ((size += used) >= staged_at_once) staged.add_to(sums, std::exchange(size, 0));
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
  staged.add_to(sums, size);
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
