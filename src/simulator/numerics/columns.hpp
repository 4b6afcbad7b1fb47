// Fixed-size arrays that vector kernels pass to each other within the first-level cache.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace spikemux::sim {

/// Kernels work in whole vectors of at most so many lanes, and so read and write a little past a column's
/// size.
inline constexpr std::size_t max_lanes = 16;
inline constexpr std::size_t column_capacity = 1024;

template <class T>
struct alignas(64) Column : std::array<T, column_capacity + max_lanes> {};

/// Where random blocks are drawn: a neuron and a counter for each.
struct Sites {
  std::size_t size = 0;
  Column<std::uint32_t> neurons;
  Column<std::uint32_t> counters;

  /// Gives the lanes past the end a value. Call it before a kernel, unless the columns were initialised
  /// whole.
  void pad() {
    std::fill_n(&neurons[size], max_lanes, 0);
    std::fill_n(&counters[size], max_lanes, 0);
  }
};

}  // namespace spikemux::sim
