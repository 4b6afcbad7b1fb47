// What uneven shares cost in look-ups, for one interval's spikes of 4M neurons on 256 processes.
#include "spikemux/placement.hpp"

#include <benchmark/benchmark.h>

#include <vector>

namespace spikemux {
namespace {

constexpr std::uint64_t sources = 4'000'000;
constexpr Rank processes = 256;
constexpr std::uint32_t sources_per_spike = 111;

Placement placement_for(const benchmark::State& state) {
  if (state.range(0) == 0) return Placement::round_robin(sources, processes);
  std::vector<double> shares(processes);
  for (Rank rank = 0; rank < processes; ++rank)
    shares[rank] = 0.5 + static_cast<double>(mix(rank) % 100) / 100;
  return Placement::weighted(sources, shares);
}

/// As a receiver does for each sender's block.
void unpack(benchmark::State& state) {
  const Placement placement = placement_for(state);
  std::vector<std::vector<std::uint32_t>> blocks(processes);
  for (SourceId source = 0; source < sources; ++source) {
    if (mix(source) % sources_per_spike == 0)
      blocks[placement.rank_of(source)].push_back(placement.index_of(source));
  }
  while (state.KeepRunning()) {
    for (Rank rank = 0; rank < processes; ++rank) {
      for (const std::uint32_t index : blocks[rank])
        benchmark::DoNotOptimize(placement.source_at(rank, index));
    }
  }
}

void find_owner_and_index(benchmark::State& state) {
  const Placement placement = placement_for(state);
  while (state.KeepRunning()) {
    for (SourceId source = 0; source < sources; source += sources_per_spike) {
      benchmark::DoNotOptimize(placement.rank_of(source) + placement.index_of(source));
    }
  }
}

BENCHMARK(unpack)->ArgName("weighted")->Arg(0)->Arg(1)->Unit(benchmark::kMicrosecond);
BENCHMARK(find_owner_and_index)->ArgName("weighted")->Arg(0)->Arg(1)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace spikemux
