#include "checkpoint/files/spike_sort.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace spikemux::checkpoint {
namespace {

std::uint64_t key_of(Spike spike) { return std::uint64_t{spike.step} << 32 | spike.source; }

}  // namespace

void sort_spikes(std::vector<Spike>& spikes) {
  constexpr unsigned digit_bits = 11;
  constexpr std::size_t digits = std::size_t{1} << digit_bits;
  if (spikes.size() < digits) return std::sort(spikes.begin(), spikes.end());
  std::uint64_t varying = 0;
  for (const Spike spike : spikes) varying |= key_of(spike) ^ key_of(spikes.front());
  std::vector<Spike> sorted(spikes.size());
  while (varying != 0) {
    const int shift = std::countr_zero(varying);
    varying &= ~(std::uint64_t{digits - 1} << shift);
    std::vector<std::size_t> next(digits);
    for (const Spike spike : spikes) ++next[(key_of(spike) >> shift) % digits];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
    for (const Spike spike : spikes) sorted[next[(key_of(spike) >> shift) % digits]++] = spike;
    spikes.swap(sorted);
  }
}

}  // namespace spikemux::checkpoint
