#include "spikemux/hubs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "spikemux/errors.hpp"

namespace spikemux {

std::vector<Machine> choose_hubs(std::span<const double> cost_by_machine) {
  const auto machines = static_cast<Machine>(cost_by_machine.size());
  const auto pools = static_cast<std::size_t>(std::lround(std::sqrt(machines)));
  const auto start_of = [&](std::size_t pool) {
    return cost_by_machine.begin() + first_in_pool(pool, pools, machines);
  };
  std::vector<Machine> hubs;
  for (std::size_t pool = 0; pool < pools; ++pool) {
    hubs.push_back(
        static_cast<Machine>(std::min_element(start_of(pool), start_of(pool + 1)) - cost_by_machine.begin()));
  }
  return hubs;
}

void check_hubs(std::span<const Machine> hubs, Machine machines) {
  for (std::size_t pool = 0; pool < hubs.size(); ++pool) {
    if (hubs[pool] >= first_in_pool(pool, hubs.size(), machines) &&
        hubs[pool] < first_in_pool(pool + 1, hubs.size(), machines))
      continue;
    throw UsageError(fmt::format("machine {} is not in pool {} of {}, so it cannot be its hub", hubs[pool],
                                 pool, hubs.size()));
  }
}

}  // namespace spikemux
