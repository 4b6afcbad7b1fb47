// Cuts rows into batches, and has their records in the cache by the time they are read.
#pragma once

#include <algorithm>
#include <span>

#include "simulator/engine/synapse_store.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

class RowBatches {
 public:
  RowBatches(const SynapseStore& store, std::span<const RowSpike> rows) : store_(store), rows_(rows) {}

  /// Empty after the last.
  std::span<const RowSpike> next() {
    const std::size_t first = read_;
    std::size_t synapses = 0;
    while (read_ < rows_.size() && synapses < batch_synapses) synapses += rows_[read_++].count;
    while (pages_ < std::min(rows_.size(), read_ + rows_of_pages)) find_pages();
    for (ahead_ -= static_cast<std::ptrdiff_t>(synapses); fetched_ < rows_.size() && ahead_ < lead_synapses;)
      fetch(rows_[fetched_++]);
    return rows_.subspan(first, read_ - first);
  }

 private:
  /// Few enough for a DeliveryBatch to stay in the first-level cache.
  static constexpr std::size_t batch_synapses = 128;
  static constexpr std::ptrdiff_t lead_synapses = 384;
  /// Each row lies on a page of its own. The processor looks up several at once only if the prefetches come
  /// back to back.
  static constexpr std::size_t rows_of_pages = 16;
  /// The processor follows a longer row by itself.
  static constexpr std::size_t most_row_bytes = 4096;

  void find_pages() {
    for (const std::size_t end = std::min(rows_.size(), pages_ + rows_of_pages); pages_ < end; ++pages_)
      prefetch(store_.record(rows_[pages_].first));
  }

  void fetch(const RowSpike& row) {
    ahead_ += row.count;
    const std::byte* at = store_.record(row.first);
    std::size_t bytes = std::min(most_row_bytes, row.count * store_.record_bytes());
    for (; bytes > 320; bytes -= 256, at += 256) {
      for (std::size_t line = 0; line < 4; ++line) prefetch_once(at + 64 * line);
    }
    // Some of these hit the same line, which costs less than a branch that nothing can predict.
    for (std::size_t line = 0; line < 6; ++line) prefetch_once(at + std::min(64 * line, bytes - 1));
  }

  const SynapseStore& store_;
  std::span<const RowSpike> rows_;
  // Rows so far.
  std::size_t read_ = 0;
  std::size_t fetched_ = 0;
  std::size_t pages_ = 0;
  std::ptrdiff_t ahead_ = 0;  // synapses that are fetched and not yet read
};

}  // namespace spikemux::sim
