// Cuts rows into batches, and lists their cache lines in time to have them fetched.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "simulator/engine/rows/synapse_store.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// Cache lines that are still to be asked for.
using Lines = std::span<const std::byte* const>;

/// Returns the others.
inline Lines fetch_first(Lines lines, std::size_t count) {
  count = std::min(count, lines.size());
  for (const std::byte* line : lines.first(count)) prefetch(line);
  return lines.subspan(count);
}
inline void fetch_all(Lines lines) { fetch_first(lines, lines.size()); }

class RowBatches {
 public:
  /// A batch ends with the row that reaches so many synapses.
  static constexpr std::ptrdiff_t synapses = 192;

  /// Records are opened at most so many `lanes` at a time.
  RowBatches(const SynapseStore& store, std::span<const RowSpike> rows, std::size_t lanes = 16)
      : records_(store.record(0)),
        record_bytes_(store.record_bytes()),
        lanes_(lanes),
        read_(rows.data()),
        listed_(rows.data()),
        paged_(rows.data()),
        end_(rows.data() + rows.size()) {
    fetch_all(list_lines());
  }

  /// Empty after the last.
  std::span<const RowSpike> next() {
    const RowSpike *first = read_, *row = first;
    std::ptrdiff_t taken = 0;
    while (row != end_ && taken < synapses) taken += row++->count;
    ahead_ -= taken;
    read_ = row;
    return {first, row};
  }

  /// Those of later batches. Ask for a few at a time while this one is read: all at once would stall the
  /// core.
  [[gnu::always_inline]] Lines list_lines() {
    const std::byte** out = lines_.data();
    const RowSpike* row = listed_;
    std::ptrdiff_t ahead = ahead_;
    for (; ahead < lead_synapses && row != end_ && out < &lines_[most_lines]; ahead += row++->count) {
      if (paged_ - row < rows_of_pages / 2) find_pages();
      const std::byte* at = records_ + row->first * record_bytes_;
      const std::size_t further =
          (reinterpret_cast<std::uintptr_t>(at) % line_bytes + bytes_read(*row) - 1) / line_bytes;
      // Eight at a time, though some are spare: that costs less than a branch that nothing can predict.
      std::size_t done = 0;
      do {
        for (std::size_t i = 0; i < 8; ++i) out[done + i] = at + (done + i + 1) * line_bytes;
      } while ((done += 8) < further);
      out += further;
    }
    listed_ = row;
    ahead_ = ahead;
    return {lines_.data(), out};
  }

 private:
  static constexpr std::ptrdiff_t lead_synapses = 256;
  /// Each row lies on pages of its own. The processor looks up several at once only if the prefetches come
  /// back to back.
  static constexpr std::ptrdiff_t rows_of_pages = 16;
  /// The processor follows a longer row by itself.
  static constexpr std::size_t most_row_bytes = 4096;
  static constexpr std::size_t most_lines = 512;

  /// The loads are wider than the records that they open.
  std::size_t bytes_read(const Row& row) const {
    return std::min(most_row_bytes,
                    (std::max<std::size_t>(row.count, lanes_) - lanes_ / 2) * record_bytes_ + 4 * lanes_);
  }

  /// Asks for the first line of each.
  void find_pages() {
    for (const RowSpike* last = paged_ + std::min(end_ - paged_, rows_of_pages); paged_ != last; ++paged_)
      prefetch(records_ + paged_->first * record_bytes_);
  }

  const std::byte* records_;
  std::size_t record_bytes_;
  std::size_t lanes_;
  const RowSpike* read_;
  const RowSpike* listed_;
  const RowSpike* paged_;
  const RowSpike* end_;
  std::ptrdiff_t ahead_ = 0;  // synapses that are listed beyond the last batch
  std::array<const std::byte*, most_lines + most_row_bytes / line_bytes + 8> lines_;
};

}  // namespace spikemux::sim
