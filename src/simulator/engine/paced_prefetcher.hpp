// Asks memory for the rows that a loop is about to read.
#pragma once

#include <span>

#include "spikemux/exchange.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// Rows lie anywhere, so the processor cannot guess them. This cursor runs a fixed number of
/// slots ahead of the reader, from one row into the next. Unlike for_each_prefetched, which goes row by row,
/// it suits a reader that takes whole batches of rows.
class PacedPrefetcher {
 public:
  PacedPrefetcher(std::span<const RowSpike> rows, const void* slots, std::size_t slot_bytes,
                  std::size_t lead_slots)
      : rows_(rows), slots_(reinterpret_cast<std::uintptr_t>(slots)), slot_bytes_(slot_bytes) {
    advance(lead_slots);
  }

  /// The reader is about to read so many more slots.
  void advance(std::size_t slots) { fetch(static_cast<std::ptrdiff_t>(slots * slot_bytes_)); }

 private:
  static constexpr std::uintptr_t line = 64;

  void fetch(std::ptrdiff_t bytes) {
    for (owed_ += bytes; owed_ > 0;) {
      if (next_ == end_) {
        if (rows_.empty()) return;
        next_ = slots_ + rows_.front().first * slot_bytes_;
        end_ = next_ + rows_.front().count * slot_bytes_;
        rows_ = rows_.subspan(1);
      }
      prefetch(reinterpret_cast<const void*>(next_));
      const std::uintptr_t reached = std::min(end_, (next_ | (line - 1)) + 1);
      owed_ -= static_cast<std::ptrdiff_t>(reached - next_);
      next_ = reached;
    }
  }

  std::span<const RowSpike> rows_;
  std::uintptr_t slots_;
  std::size_t slot_bytes_;
  std::uintptr_t next_ = 0;
  std::uintptr_t end_ = 0;
  std::ptrdiff_t owed_ = 0;
};

}  // namespace spikemux::sim
