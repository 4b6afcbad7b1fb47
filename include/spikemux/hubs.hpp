// Hubs: a few machines that relay the spikes of all, for networks on which a message costs much computing
// time.
//
// The machines form pools of consecutive ones, each with one hub among them. The others swap one frame with
// their hub in an interval, and the hubs one with each other. A hub should compute little, so that it relays
// at once.
#pragma once

#include <span>
#include <vector>

#include "spikemux/machines.hpp"

namespace spikemux {

/// The first machine of pool `index`.
inline Machine first_in_pool(std::size_t index, std::size_t pools, Machine machines) {
  return static_cast<Machine>(index * machines / pools);
}

/// For ExchangeOptions::hubs: about the root of the number of machines, and of each pool the cheapest.
std::vector<Machine> choose_hubs(std::span<const double> cost_by_machine);

/// Throws a UsageError unless each lies in its pool.
void check_hubs(std::span<const Machine> hubs, Machine machines);

}  // namespace spikemux
