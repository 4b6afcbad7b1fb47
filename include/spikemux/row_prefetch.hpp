// Has the application's synapses in the cache by the time a visitor reads their rows.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <span>

#include "spikemux/prefetch.hpp"
#include "spikemux/row.hpp"

namespace spikemux {

/// An array with an element for each slot. It reads nothing, so it may be empty.
class SlotArray {
 public:
  SlotArray() = default;
  SlotArray(const void* first, std::size_t element_bytes)
      : first_(reinterpret_cast<std::uintptr_t>(first)), stride_(element_bytes) {}
  template <class Element>
  explicit SlotArray(const Element* first) : SlotArray(first, sizeof(Element)) {}

  const void* at(Slot slot) const { return reinterpret_cast<const void*>(address_of(slot)); }

  /// Call this for a hundred rows or so at once. Each row lies on a page of its own, and the processor looks
  /// up pages side by side only if no other work stands between the prefetches.
  void prefetch_ends(const Row& row) const {
    fetch(address_of(row.first));
    fetch(address_of(row.first + row.count) - 1);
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

 private:
  static constexpr std::size_t most_bytes = 2048;

  static void fetch(std::uintptr_t address) { prefetch(reinterpret_cast<const void*>(address)); }
  std::uintptr_t address_of(Slot slot) const { return first_ + slot * stride_; }

  std::uintptr_t first_ = 0;
  std::size_t stride_ = 0;
};

namespace detail {
/// In a function of its own, a loop over a row gets all the registers.
template <class Use, class AnyRow>
[[gnu::noinline]] void call_apart(Use& use, const AnyRow& row) {
  use(row);
}
}  // namespace detail

/// Calls `use(row)` for each row, in order, and prefetches ahead of it in the SlotArray `array_of(row)`.
template <class AnyRow, std::invocable<const AnyRow&> ArrayOf, class Use>
void for_each_prefetched(std::span<const AnyRow> rows, ArrayOf&& array_of, Use&& use) {
  constexpr std::size_t rows_at_once = 256;
  constexpr std::size_t rows_ahead = 8;
  const auto prefetch_middle = [&](const AnyRow& row) { array_of(row).prefetch_middle(row); };
  while (!rows.empty()) {
    const std::span<const AnyRow> part = rows.first(std::min(rows.size(), rows_at_once));
    rows = rows.subspan(part.size());
    for (const AnyRow& row : part) array_of(row).prefetch_ends(row);
    for (const AnyRow& row : part.first(std::min(part.size(), rows_ahead))) prefetch_middle(row);
    for (std::size_t i = 0; i < part.size(); ++i) {
      if (i + rows_ahead < part.size()) prefetch_middle(part[i + rows_ahead]);
      detail::call_apart(use, part[i]);
    }
  }
}

/// The same for rows of a few synapses, or for synapses that lie in blocks. `locate(slot)` gives an address.
template <std::invocable<Slot> Locate, class Use>
void for_each_prefetched(std::span<const RowSpike> rows, Locate&& locate, Use&& use) {
  constexpr std::size_t rows_ahead = 48;
  const auto fetch = [&](const Row& row) {
    prefetch(locate(row.first));
    prefetch(locate(row.first + row.count - 1));
  };
  for (const Row& row : rows.first(std::min(rows.size(), rows_ahead))) fetch(row);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (i + rows_ahead < rows.size()) fetch(rows[i + rows_ahead]);
    use(rows[i]);
  }
}

/// The same for longer rows of one array.
template <class Use>
void for_each_prefetched(std::span<const RowSpike> rows, SlotArray array, Use&& use) {
  for_each_prefetched<RowSpike>(
      rows, [array](const Row&) { return array; }, use);
}

}  // namespace spikemux
