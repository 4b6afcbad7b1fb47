// The order in which a worker with tables of its own best reads the spikes.
#pragma once

#include <algorithm>
#include <bit>
#include <numeric>

#include "exchange/tables/inbox/part.hpp"

namespace spikemux::tables {

/// Long rows go by step, so that the application's input for a few steps stays in the cache. Others go by
/// source, which makes finding their pages cheap, and lets spikes share the lines of sorted tables.
enum class SpikeOrder { any, by_step, by_source };

inline SpikeOrder order_for(const Tables& tables) {
  // In synapses for each source and worker. Below the first, no order repays the sorting.
  constexpr double shortest_sorted_row = 2, long_row = 128;
  const double row_length = tables.synapses_per_source() / tables.workers;
  if (row_length >= long_row) return SpikeOrder::by_step;
  return row_length >= shortest_sorted_row || tables.sorted ? SpikeOrder::by_source : SpikeOrder::any;
}

/// Consecutive steps or sources, in buckets of 2^shift.
struct Buckets {
  static constexpr std::size_t most_buckets = 16384;

  Buckets() = default;
  /// At most about `wanted` of them.
  Buckets(std::uint32_t Spike::*its_key, std::uint64_t its_first, std::uint64_t keys, std::size_t wanted)
      : key(its_key),
        first(its_first),
        shift(std::bit_width((keys - 1) / std::clamp<std::size_t>(wanted, 1, most_buckets))),
        count(((keys - 1) >> shift) + 1) {}

  static Buckets of_all(SpikeOrder order, std::uint64_t sources, Interval interval, std::size_t wanted) {
    if (order == SpikeOrder::by_source) return {&Spike::source, 0, sources, wanted};
    return {&Spike::step, interval.first, interval.steps(), wanted};
  }

  /// Stable, so a source's steps still ascend. `ends` tells where each bucket does.
  void sort(std::vector<Spike>& spikes, std::vector<Spike>& scratch, std::vector<std::size_t>& ends) const {
    const auto bucket_of = [*this](const Spike& spike) { return (spike.*key - first) >> shift; };
    ends.assign(count, 0);
    for (const Spike& spike : spikes) ++ends[bucket_of(spike)];
    std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), std::size_t{0});
    scratch.reserve(spikes.size());
    scratch.resize(spikes.size());
    for (const Spike& spike : spikes) scratch[ends[bucket_of(spike)]++] = spike;
    spikes.swap(scratch);
  }

  std::uint32_t Spike::*key = nullptr;
  std::uint64_t first = 0;
  unsigned shift = 0;
  std::size_t count = 0;
};

inline void sort_if_it_pays(SpikeOrder order, std::uint64_t sources, Interval interval,
                            std::vector<Spike>& spikes, InboxReader& reader) {
  const bool pays =
      order == SpikeOrder::by_step
          ? spikes.size() >= 4 * std::size_t{interval.steps()} && interval.steps() > 1
          : order == SpikeOrder::by_source && !std::ranges::is_sorted(spikes, {}, &Spike::source);
  if (pays)
    Buckets::of_all(order, sources, interval, spikes.size() / 2)
        .sort(spikes, reader.scratch, reader.bucket_ends);
}

}  // namespace spikemux::tables
