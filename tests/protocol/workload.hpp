// Seeded spikes and subscriptions that every rank can work out for all others, to check what it receives.
#pragma once

#include <algorithm>
#include <vector>

#include "exchange/routing/spike_router.hpp"

namespace spikemux::test {

/// Areas on a ring. A rank wants the first 80% of each area that it has a part of, and of the next one.
inline routing::SourceRanges areas_heard_by(Rank rank, const Placement& placement, SourceId area_size) {
  std::vector<SourceRange> ranges;
  for (SourceId first = 0; first < placement.sources(); first += area_size) {
    if (placement.count_below(rank, first) == placement.count_below(rank, first + area_size)) continue;
    for (const auto start : {first, static_cast<SourceId>((first + area_size) % placement.sources())})
      ranges.push_back({start, start + area_size / 5 * 4});
  }
  return routing::union_of(ranges);
}

struct Workload {
  Placement placement;
  Step steps = 15;
  std::uint32_t spikes = 100;  ///< In each interval, over all ranks.
  unsigned wanted_percent = 100;

  Interval interval(Step k) const { return {k * steps + 1, (k + 1) * steps}; }
  bool wants(Rank rank, SourceId source) const {
    return mix(std::uint64_t{rank} << 32 | source) % 100 < wanted_percent;
  }

  std::vector<std::uint64_t> wanted(Rank rank) const {
    std::vector<std::uint64_t> bits((placement.sources() + 63) / 64);
    for (SourceId source = 0; source < placement.sources(); ++source) {
      bits[source / 64] |= std::uint64_t{wants(rank, source)} << source % 64;
    }
    return bits;
  }

  template <class Keep>
  std::vector<Spike> spikes_where(Step k, Keep keep) const {
    std::vector<Spike> kept;
    for (std::uint32_t i = 0; i < spikes; ++i) {
      const std::uint64_t draw = mix(std::uint64_t{k} << 32 | i);
      const auto source = static_cast<SourceId>((draw >> 32) % placement.sources());
      if (keep(source)) kept.push_back({interval(k).first + static_cast<Step>(draw) % steps, source});
    }
    return kept;
  }

  std::vector<Spike> fired(Rank rank, Step k) const {
    return spikes_where(k, [&](SourceId source) { return placement.rank_of(source) == rank; });
  }

  /// Whether `received` holds exactly what `rank` wants, with each source's spikes adjacent and ascending.
  bool is_right(Rank rank, Step k, std::vector<Spike> received) const {
    std::vector<Spike> expected = spikes_where(k, [&](SourceId source) { return wants(rank, source); });
    const auto runs = [](const std::vector<Spike>& list) {
      std::size_t count = 0;
      for (std::size_t i = 0; i < list.size(); ++i) count += i == 0 || list[i].source != list[i - 1].source;
      return count;
    };
    const auto by_source = [](Spike a, Spike b) { return a.source < b.source; };
    const std::size_t runs_received = runs(received);
    std::sort(expected.begin(), expected.end());
    std::stable_sort(expected.begin(), expected.end(), by_source);
    std::stable_sort(received.begin(), received.end(), by_source);
    return received == expected && runs_received == runs(expected);
  }

  /// Exchanges interval `k`, and returns whether the right spikes came.
  bool exchange(SpikeRouter& router, Rank rank, Step k) const {
    std::vector<Spike> received;
    router.exchange(interval(k), fired(rank, k), {}, received);
    return is_right(rank, k, received);
  }
};

}  // namespace spikemux::test
