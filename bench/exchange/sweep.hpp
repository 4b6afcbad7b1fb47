// The heuristic against every fixed setting, over a grid of networks. Prints CSV for plot_sweep.py.
#pragma once

#include <vector>

#include "measure.hpp"

namespace spikemux::bench {

struct Sweep {
  std::vector<Thread> threads{2, 8, 48};
  std::vector<SynapseType> types{1, 16, 300};
  std::vector<SynapseType> types_with_hubs{1};
  std::vector<double> fan_outs{0.01, 0.1, 1, 10, 100};
  std::uint64_t seed = 0;
  std::uint32_t builds = 3;
  std::uint32_t turns = 8;  ///< With each build.
};

/// On one process. The settings take turns, and every turn is a line.
void sweep_time(const Sweep& sweep, const Setting& base);
/// Of `automatic` and `off`, on as many of `processes` as hold 100M connections in all.
void sweep_memory(const Sweep& sweep, const Setting& base, Rank processes);

/// One process that holds all sources, with as many of them as `connections` allows.
Workload sized(Thread threads, double fan_out, double connections);

inline const char* name_of(Sharing sharing) { return sharing == Sharing::by_source ? "source" : "target"; }

}  // namespace spikemux::bench
