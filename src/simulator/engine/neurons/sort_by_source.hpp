#pragma once

#include <algorithm>
#include <bit>
#include <numeric>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// It is stable, and goes digit by digit, which is several times as fast as comparing.
template <class T>
void sort_by_source(std::vector<T>& list) {
  if (std::ranges::is_sorted(list, {}, &T::source)) return;
  SourceId differences = 0;
  for (const T& each : list) differences |= each.source ^ list.front().source;
  const unsigned bits = std::bit_width(differences);
  const unsigned most = std::clamp<unsigned>(std::bit_width(list.size()), 4, 12);
  const unsigned digits = (bits + most - 1) / most, digit_bits = (bits + digits - 1) / digits;
  std::vector<T> sorted(list.size());
  std::vector<std::size_t> places;
  for (unsigned shift = 0; shift < bits; shift += digit_bits) {
    const auto digit_of = [=](const T& each) { return (each.source >> shift) % (1U << digit_bits); };
    places.assign(std::size_t{1} << digit_bits, 0);
    for (const T& each : list) ++places[digit_of(each)];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), std::size_t{0});
    for (const T& each : list) sorted[places[digit_of(each)]++] = each;
    list.swap(sorted);
  }
}

}  // namespace spikemux::sim
