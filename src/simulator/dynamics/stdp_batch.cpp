#include "simulator/dynamics/stdp_batch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_batch.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// It writes whole vectors whether or not they are needed, so short rows take no unpredictable branch.
void fill_batch(WaitingRows& waiting, StdpBatch& batch) {
  const hn::CappedTag<std::uint8_t, 32> marks;
  const hn::CappedTag<std::int32_t, 8> lines;
  const auto line_starts = hn::ShiftLeft<std::countr_zero(line_bytes)>(hn::Iota(lines, 0));
  const Slot first_slot = waiting.rows.front().first + waiting.taken;
  const std::uint32_t record_bytes = waiting.synapses.record_bytes();
  std::byte* first_record = waiting.synapses.records + first_slot * record_bytes;
  const std::uint32_t in_line = reinterpret_cast<std::uintptr_t>(first_record) % line_bytes;
  const Arrival* arrivals = waiting.arrivals;
  const std::size_t enough = waiting.batch_size;
  std::size_t size = 0, row_count = 0, line_count = 0;

  const auto add = [&](const RowSpike& row) SPIKEMUX_INLINE_LAMBDA {
    const std::uint32_t count = row.count;
    const std::uint32_t offset = in_line + (row.first - first_slot) * record_bytes;
    const Arrival arrival = arrivals[row.id];
    batch.rows[row_count] = row;
    batch.offsets[row_count] = static_cast<std::int32_t>(offset - size * record_bytes);
    batch.steps[row_count] = static_cast<std::int32_t>(arrival.step);
    batch.previous_steps[row_count] = static_cast<std::int32_t>(arrival.previous);
    batch.gains[row_count] = arrival.value;

    const std::size_t row_lines = (offset % line_bytes + count * record_bytes + line_bytes - 1) / line_bytes;
    std::size_t done = 0;
    do {
      hn::StoreU(hn::Set(marks, static_cast<std::uint8_t>(row_count)), marks, &batch.row_marks[size + done]);
    } while (HWY_UNLIKELY((done += hn::Lanes(marks)) < count));
    done = 0;
    do {
      hn::StoreU(hn::Set(lines, static_cast<std::int32_t>(offset + done * line_bytes)) + line_starts, lines,
                 &batch.lines[line_count + done]);
    } while (HWY_UNLIKELY((done += hn::Lanes(lines)) < row_lines));
    line_count += row_lines;
    size += count;
    ++row_count;
  };

  const RowSpike* row = waiting.rows.data();
  const RowSpike* const end = row + waiting.rows.size();
  RowSpike part = *row;
  part.first = first_slot;
  part.count = std::min<std::uint32_t>(row->count - waiting.taken, StdpBatch::capacity);
  add(part);
  waiting.taken = (waiting.taken + part.count) % row->count;
  if (waiting.taken == 0) {
    while (++row != end) {
      if (row->first == row[-1].first) [[unlikely]] {
        waiting.repeats.push_back(*row);
        continue;
      }
      if (size >= enough || size + row->count > StdpBatch::capacity) break;
      if (row->first - first_slot + StdpBatch::reach >= 2 * StdpBatch::reach) break;
      add(*row);
    }
  }
  waiting.rows = {row, end};
  batch.base = first_record - in_line;
  batch.size = size;
  batch.row_count = row_count;
  batch.line_count = line_count;
  std::fill_n(&batch.row_marks[size], StdpBatch::slack, static_cast<std::uint8_t>(row_count - 1));
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(fill_batch);

void WaitingRows::start(const LearningSynapses& theirs, std::span<const RowSpike> all,
                        const Arrival* their_arrivals) {
  synapses = theirs;
  rows = all;
  arrivals = their_arrivals;
  taken = 0;
  repeats.clear();
  std::size_t size = 0;
  for (const RowSpike& row : rows) size += row.count;
  batch_size = size / (size / (StdpBatch::capacity - StdpBatch::slack) + 1) + 1;
}

void StdpBatch::fill(WaitingRows& waiting) {
  if (waiting.rows.empty()) {
    waiting.earlier_repeats.swap(waiting.repeats);
    waiting.repeats.clear();
    waiting.rows = waiting.earlier_repeats;
  }
  synapses = waiting.synapses;
  fetched_lines = 0;
  HWY_DYNAMIC_DISPATCH(fill_batch)(waiting, *this);
}

}  // namespace spikemux::sim
#endif
