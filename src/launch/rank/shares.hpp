// The arithmetic of --shares auto: which shares suit machines of given speeds.
#pragma once

#include <span>
#include <vector>

#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// Each rank's part of the neurons, with a mean of 1.
using Shares = std::vector<double>;

Shares equal_shares(Rank processes);

/// What a machine's memory and disk allow --shares auto, as multiples of an equal share.
struct LargestShare {
  double own = 1;     ///< For each of its ranks.
  double of_any = 1;  ///< For all ranks of the run, since its disk may get their copies.
};

/// What one rank can do.
struct Capacity {
  double cost = 1;           ///< Its computing time with a share of 1, in a unit that all ranks use.
  double largest_share = 1;  ///< That it may get.
};

/// What to expect of a rank before it has computed.
inline Capacity capacity_of(Worker workers, double largest_share) { return {1.0 / workers, largest_share}; }

/// The computing time for `share`, as a multiple of that for a share of 1.
double work_of(double share);

/// Whether to relay by way of hubs, given this machine's workers, and the time of a barrier and of an
/// interval's computing. See journal/balancing.md.
bool hubs_pay(Machine machines, std::size_t workers_here, Duration barrier, Duration compute);

/// With these, all ranks compute equally long, as far as their memory allows. Ranks of one machine get the
/// same. All are 1 unless the machines clearly differ. Only then do `hubs` get time to relay.
Shares balance(const Machines& machines, std::span<const Capacity> ranks, std::span<const Machine> hubs = {});

}  // namespace spikemux::launch
