// Cuts rows into batches, and has their records in the cache by the time they are read.
#pragma once

#include <algorithm>
#include <span>

#include "simulator/engine/rows/synapse_store.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

class RowBatches {
 public:
  /// A batch ends with the row that reaches so many synapses.
  static constexpr std::ptrdiff_t synapses = 192;

  RowBatches(const SynapseStore& store, std::span<const RowSpike> rows)
      : records_(store.record(0)),
        record_bytes_(store.record_bytes()),
        read_(rows.data()),
        fetched_(rows.data()),
        paged_(rows.data()),
        end_(rows.data() + rows.size()) {}

  /// Empty after the last.
  std::span<const RowSpike> next() {
    const RowSpike* first = read_;
    std::ptrdiff_t taken = 0;
    while (read_ != end_ && taken < synapses) taken += read_++->count;
    for (ahead_ -= taken; ahead_ < lead_synapses && fetched_ != end_; ++fetched_) {
      if (paged_ - fetched_ < rows_of_pages / 2) find_pages();
      fetch(*fetched_);
    }
    return {first, read_};
  }

 private:
  static constexpr std::ptrdiff_t lead_synapses = 256;
  /// Each row lies on pages of its own. The processor looks up several at once only if the prefetches come
  /// back to back.
  static constexpr std::ptrdiff_t rows_of_pages = 16;
  /// The processor follows a longer row by itself.
  static constexpr std::size_t most_row_bytes = 4096;

  /// Records are opened up to sixteen at a time, with loads that are wider than that.
  std::size_t bytes_read(const Row& row) const {
    return std::min(most_row_bytes, (std::max<std::size_t>(row.count, 16) - 8) * record_bytes_ + 64);
  }

  void find_pages() {
    for (const RowSpike* last = paged_ + std::min(end_ - paged_, rows_of_pages); paged_ != last; ++paged_) {
      const std::byte* first = records_ + paged_->first * record_bytes_;
      prefetch(first);
      prefetch(first + bytes_read(*paged_) - 1);
    }
  }

  void fetch(const RowSpike& row) {
    ahead_ += row.count;
    const std::byte* at = records_ + row.first * record_bytes_;
    const std::byte* last = at + bytes_read(row) - 1;
    // Four at a time, though some hit the same line: that costs less than a branch that nothing can predict.
    do {
      for (std::size_t line = 1; line <= 4; ++line) prefetch(std::min(at + 64 * line, last));
      at += 256;
    } while (at + 64 < last);
  }

  const std::byte* records_;
  std::size_t record_bytes_;
  const RowSpike* read_;
  const RowSpike* fetched_;
  const RowSpike* paged_;
  const RowSpike* end_;
  std::ptrdiff_t ahead_ = 0;  // synapses that are fetched beyond the last batch
};

}  // namespace spikemux::sim
