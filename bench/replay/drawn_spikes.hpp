// Poisson spikes for timing a replay.
#pragma once

#include <random>

#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// Each neuron has `mean` spikes on average in the steps from 1 to `steps`.
inline SpikeTrains draw_spikes(std::uint32_t neurons, Step steps, double mean, std::mt19937_64& random) {
  std::geometric_distribution<Step> gaps(mean / steps);
  Bytes list;
  for (std::uint32_t neuron = 0; neuron < neurons; ++neuron) {
    Bytes train;
    for (Step step = 0, gap = 0; (step += gap = 1 + gaps(random)) <= steps;) ByteWriter(train).varint(gap);
    ByteWriter(list).array(train);
  }
  SpikeTrains spikes({1, steps}, neurons);
  spikes.add(std::move(list), std::identity());
  return spikes;
}

}  // namespace spikemux::sim
