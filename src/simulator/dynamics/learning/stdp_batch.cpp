#include "simulator/dynamics/learning/stdp_batch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/learning/stdp_batch.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/vectors/packing-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace {

constexpr hn::CappedTag<std::uint8_t, 32> marks;
constexpr hn::CappedTag<std::int32_t, 8> lines;
/// One vector of marks and one of lines serve a row of so many synapses.
template <std::size_t record_bytes>
constexpr std::size_t short_row = std::min(hn::MaxLanes(marks), (hn::MaxLanes(lines) - 1) * line_bytes /
                                                                    std::max<std::size_t>(12, record_bytes));

HWY_INLINE void list_lines(std::uint32_t offset, std::int32_t* to) {
  const auto starts = hn::ShiftLeft<std::countr_zero(line_bytes)>(hn::Iota(lines, 0));
  hn::StoreU(hn::Set(lines, static_cast<std::int32_t>(offset)) + starts, lines, to);
}

/// Returns the first row that it did not take. It writes whole vectors whether or not they are needed, so
/// short rows take no unpredictable branch.
template <std::uint32_t record_bytes>
HWY_NOINLINE const RowSpike* take_rows(const RowSpike* row, const RowSpike* end, const Arrival* arrivals,
                                       std::size_t most, StdpBatch& batch) {
  const std::int64_t first_offset = batch.synapses.records - batch.base;
  std::size_t size = batch.size, number = batch.row_count;
  std::int32_t* next_line = &batch.lines[batch.line_count];
  auto mark = hn::Set(marks, static_cast<std::uint8_t>(number));
  for (Slot last = ~row->first; row != end && row->first != last; ++row, ++number) {
    last = row->first;
    const std::size_t count = row->count;
    const std::int64_t offset = first_offset + last * record_bytes;
    if (size + count > most || static_cast<std::uint64_t>(offset + (1 << 30)) > INT32_MAX) break;
    const Arrival* arrival = arrivals + row->id;
    static_assert(offsetof(Arrival, step) == offsetof(Arrival, previous) + sizeof(Step));
    copy_singly<std::uint64_t>(&arrival->previous, &batch.two_steps[number]);
    copy_singly<std::uint64_t>(&arrival->value, &batch.gains[number]);
    batch.counts[number] = static_cast<std::int32_t>(count);
    batch.slots[number] = static_cast<std::int32_t>(last - size);

    const std::size_t row_lines =
        ((offset & (line_bytes - 1)) + count * record_bytes + line_bytes - 1) / line_bytes;
    hn::StoreU(mark, marks, &batch.row_marks[size]);
    list_lines(offset, next_line);
    if (count > short_row<record_bytes>) [[unlikely]] {
      for (std::size_t done = hn::Lanes(marks); done < count; done += hn::Lanes(marks))
        hn::StoreU(mark, marks, &batch.row_marks[size + done]);
      for (std::size_t done = hn::Lanes(lines); done < row_lines; done += hn::Lanes(lines))
        list_lines(offset + done * line_bytes, next_line + done);
    }
    next_line += row_lines;
    size += count;
    mark = mark + hn::Set(marks, 1);
  }
  batch.size = size;
  batch.row_count = number;
  batch.line_count = next_line - batch.lines.data();
  return row;
}

}  // namespace

void touch_each_page(const StdpBatch& batch) {
  const hn::CappedTag<std::int32_t, 16> ints;
  decltype(batch.lines) firsts;
  firsts[0] = batch.lines[0];
  std::size_t count = 1;
  for (std::size_t i = 1; i < batch.line_count; i += hn::Lanes(ints)) {
    const auto line = hn::LoadU(ints, &batch.lines[i]);
    const auto change =
        hn::ShiftRight<std::countr_zero(page_bytes)>(hn::Xor(line, hn::LoadU(ints, &batch.lines[i - 1])));
    const ChosenInts is_first(ints,
                              hn::And(hn::Ne(change, hn::Zero(ints)),
                                      hn::FirstN(ints, std::min(hn::Lanes(ints), batch.line_count - i))));
    is_first.store(line, &firsts[count]);
    count += is_first.count();
  }
  for (const std::byte* base = batch.base; const std::int32_t offset : std::span(firsts).first(count))
    prefetch(base + offset);
}

const RowSpike* take_any_rows(std::span<const RowSpike> rows, const Arrival* arrivals, std::size_t most,
                              StdpBatch& batch) {
  constexpr std::array by_size = {take_rows<10>, take_rows<11>, take_rows<12>,
                                  take_rows<18>, take_rows<19>, take_rows<20>};
  const LearningSynapses& synapses = batch.synapses;
  return by_size[3 * (synapses.doubles - 1) + synapses.address_bytes - 2](
      rows.data(), rows.data() + rows.size(), arrivals, most, batch);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(take_any_rows);
HWY_EXPORT(touch_each_page);

void WaitingRows::start(const LearningSynapses& theirs, std::span<const RowSpike> all,
                        const Arrival* their_arrivals) {
  synapses = theirs;
  rows = all;
  arrivals = their_arrivals;
  taken = 0;
  repeats.clear();
}

void StdpBatch::touch_pages() const { HWY_DYNAMIC_DISPATCH(touch_each_page)(*this); }

void StdpBatch::fill(WaitingRows& waiting) {
  if (waiting.rows.empty()) {
    waiting.earlier_repeats.swap(waiting.repeats);
    waiting.repeats.clear();
    waiting.rows = waiting.earlier_repeats;
  }
  synapses = waiting.synapses;
  clear();
  std::span<const RowSpike>& rest = waiting.rows;
  const auto take = [&](std::span<const RowSpike> some, std::size_t most) {
    const std::size_t taken =
        HWY_DYNAMIC_DISPATCH(take_any_rows)(some, waiting.arrivals, most, *this) - some.data();
    if (synapses.lists_rows) listed_rows = std::copy_n(some.data(), taken, &rows[listed_rows]) - rows.data();
    return taken;
  };

  RowSpike part = rest.front();
  part.first += waiting.taken;
  part.count = std::min<std::uint32_t>(part.count - waiting.taken, capacity);
  base = synapses.records + part.first * synapses.record_bytes();
  base -= reinterpret_cast<std::uintptr_t>(base) % page_bytes;
  take({&part, 1}, capacity);
  waiting.taken = (waiting.taken + part.count) % rest.front().count;
  for (std::size_t taken = waiting.taken == 0 ? 1 : 0; taken > 0;) {
    const Slot last = rest[taken - 1].first;
    for (rest = rest.subspan(taken); !rest.empty() && rest.front().first == last; rest = rest.subspan(1))
      waiting.repeats.push_back(rest.front());
    // A small last batch would leave little time to fetch the next.
    const bool is_near_end = rest.size() * usual_size < row_count * (capacity - usual_size) * 3 / 4;
    taken = rest.empty() ? 0 : take(rest, is_near_end ? capacity : usual_size);
  }
  std::fill_n(&row_marks[size], slack, static_cast<std::uint8_t>(row_count - 1));
  if (!is_declared(*synapses.type)) return;
  // The batch may be held back for longer than the arrivals last.
  source_traces.resize(row_count);
  for (std::size_t row = 0; row < row_count; ++row)
    source_traces[row] = *std::bit_cast<const SourceTrace*>(gains[row]);
}

}  // namespace spikemux::sim
#endif
