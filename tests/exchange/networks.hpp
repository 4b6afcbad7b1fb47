// Seeded networks for the exchange's tests.
#pragma once

#include <random>

#include "exchange/harness.hpp"

namespace spikemux::test {

/// Sources, targets and types are all drawn evenly.
inline Network random_network(SourceId neurons, SynapseType types, std::size_t connections,
                              std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  const auto below = [&](std::uint32_t end) { return static_cast<std::uint32_t>(random() % end); };
  Network network{neurons, types};
  for (std::size_t i = 0; i < connections; ++i) {
    network.connections.push_back({below(neurons), below(neurons), below(types)});
  }
  return network;
}

/// Every neuron fires once, in one of the first `steps` steps.
inline void fire_all(Network& network, Step steps) {
  for (SourceId source = 0; source < network.neurons; ++source) {
    network.spikes.push_back({static_cast<Step>(mix(source) % steps + 1), source});
  }
}

}  // namespace spikemux::test
