// Hints that memory will be needed soon. Any address is allowed.
#pragma once

#include <cstddef>
#include <cstdint>

namespace spikemux {

inline constexpr std::size_t line_bytes = 64;
/// After a miss a processor fetches other lines of that page, and so takes them from any core that is writing
/// them. What a worker writes for every few deliveries therefore needs a page of its own, not just a line.
inline constexpr std::size_t page_bytes = 4096;

/// Room for a row of so many 32-bit cells, and for a line that may be read past its end. An odd number of
/// lines keeps rows out of each other's cache sets.
constexpr std::uint32_t padded_row(std::uint32_t cells) {
  constexpr std::uint32_t per_line = line_bytes / sizeof(std::uint32_t);
  return ((cells + 2 * per_line - 1) / per_line | 1) * per_line;
}

inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC takes a function that only prefetches for one without effects, and drops the calls to it.
  asm volatile("");
}

/// For a line that is read once, and should push nothing out of the outer caches.
inline void prefetch_once(const void* address) {
  __builtin_prefetch(address, 0, 0);
  asm volatile("");
}

/// Also takes the line away from other cores' caches.
inline void prefetch_to_write(const void* address) {
#if defined(__x86_64__)
  // Compilers emit this only for a named processor, though all that lack it take it as a no-op.
  asm volatile("prefetchw %a0" : : "p"(address));
#else
  __builtin_prefetch(address, 1);
  asm volatile("");
#endif
}

}  // namespace spikemux
