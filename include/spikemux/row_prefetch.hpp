// Has the host's synapses in the cache by the time a visitor reads their rows.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

#include "spikemux/prefetch.hpp"
#include "spikemux/row.hpp"

namespace spikemux {

/// An array with an element for each slot. It only prefetches, so it may be empty.
class SlotArray {
 public:
  SlotArray() = default;
  SlotArray(const void* first, std::size_t element_bytes)
      : first_(reinterpret_cast<std::uintptr_t>(first)), stride_(element_bytes) {}
  template <class Element>
  explicit SlotArray(const Element* first) : SlotArray(first, sizeof(Element)) {}

  void prefetch(Slot slot) const { fetch(address_of(slot)); }

  /// Call this for a hundred rows or so at once. Each row lies on a page of its own, and the processor looks
  /// up pages side by side only if no other work stands between the prefetches.
  template <class Rows>
  void prefetch_ends(const Rows& rows) const {
    for (const Row& row : rows) {
      fetch(address_of(row.first));
      fetch(address_of(row.first + row.count) - 1);
    }
  }

  /// What prefetch_ends leaves out. The processor follows a long row by itself.
  void prefetch_middle(const Row& row) const {
    const std::uintptr_t start = address_of(row.first);
    const std::size_t bytes = std::min(row.count * stride_, most_bytes);
    // In eights, since a loop of the exact length would cost a wrong branch for each row.
    for (std::size_t at = line_bytes; at < bytes; at += 8 * line_bytes) {
      for (std::size_t line = 0; line < 8; ++line) fetch(start + std::min(at + line * line_bytes, bytes - 1));
    }
  }

  /// Calls `use(row)` for each row, in order, and prefetches ahead of it.
  template <class AnyRow, class Use>
  void for_each(std::span<const AnyRow> rows, Use&& use) const {
    while (!rows.empty()) {
      const std::span<const AnyRow> part = rows.first(std::min(rows.size(), rows_at_once));
      rows = rows.subspan(part.size());
      prefetch_ends(part);
      for (const Row& row : part.first(std::min(part.size(), rows_ahead))) prefetch_middle(row);
      for (std::size_t i = 0; i < part.size(); ++i) {
        if (i + rows_ahead < part.size()) prefetch_middle(part[i + rows_ahead]);
        use(part[i]);
      }
    }
  }

 private:
  static constexpr std::size_t line_bytes = 64;
  static constexpr std::size_t most_bytes = 2048;
  static constexpr std::size_t rows_at_once = 256;
  static constexpr std::size_t rows_ahead = 8;

  static void fetch(std::uintptr_t address) { spikemux::prefetch(reinterpret_cast<const void*>(address)); }
  std::uintptr_t address_of(Slot slot) const { return first_ + slot * stride_; }

  std::uintptr_t first_ = 0;
  std::size_t stride_ = 0;
};

}  // namespace spikemux
