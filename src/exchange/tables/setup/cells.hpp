// Additions to 32-bit cells at random places, by one worker or by several at once.
#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "spikemux/prefetch.hpp"
#include "spikemux/types.hpp"

namespace spikemux::tables {

/// So many cells ahead are prefetched.
inline constexpr std::size_t cell_lookahead = 96;

template <bool shared>
std::uint32_t fetch_add(std::uint32_t& cell, std::uint32_t amount) {
  if constexpr (shared) return std::atomic_ref(cell).fetch_add(amount, std::memory_order_relaxed);
  const std::uint32_t before = cell;
  cell = before + amount;
  return before;
}

/// Raises the cell at each of `places` by one, and calls `use(i, value before)`.
template <bool shared, class Use>
void raise_cells(std::uint32_t* cells, std::span<const std::uint32_t> places, Use&& use) {
  const std::size_t head = std::min(cell_lookahead, places.size());
  for (std::size_t i = 0; i < head; ++i) prefetch_to_write(cells + places[i]);
  std::size_t i = 0;
  for (; i + head < places.size(); ++i) {
    prefetch_to_write(cells + places[i + head]);
    use(i, fetch_add<shared>(cells[places[i]], 1));
  }
  for (; i < places.size(); ++i) use(i, fetch_add<shared>(cells[places[i]], 1));
}

template <class Use>
void raise_cells(std::uint32_t* cells, std::span<const std::uint32_t> places, bool shared, Use&& use) {
  shared ? raise_cells<true>(cells, places, use) : raise_cells<false>(cells, places, use);
}

}  // namespace spikemux::tables
