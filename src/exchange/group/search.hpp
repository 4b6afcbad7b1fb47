// How the machines on the smaller side of a cut find each other, where no neighbour links them.
//
// Nothing tells a machine who else is there, so it has to knock. The leader of one that misses half of the
// run tries the machines after its own, until it hears of a few. That closes a ring. The widest gap in a
// ring may stay open, so nobody tries more than half of the way round.
#pragma once

#include <optional>
#include <vector>

#include "spikemux/machines.hpp"
#include "spikemux/scheduler.hpp"

namespace spikemux::group {

class Search {
 public:
  Search(const Machines& machines, Rank rank) : machines_(machines), here_(machines.of(rank)) {}

  /// Whom to knock at `now`, ascending like the `missing` ranks.
  std::vector<Rank> choose(const std::vector<Rank>& missing, Duration now);

 private:
  Rank leader_at(Machine distance) const;

  const Machines& machines_;
  Machine here_;
  std::optional<Duration> since_;
};

}  // namespace spikemux::group
