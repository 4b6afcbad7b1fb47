// Which ranks lie beyond the silent ones. A large run cannot probe them all, and need not: a process that can
// talk and has lost a neighbour says so itself, as a witness. So a rank is missing if every way to it along
// the neighbours, from this process or from a witness, leads through a silent one.
#pragma once

#include "exchange/group/plan.hpp"

namespace spikemux::group {

class Reach {
 public:
  explicit Reach(const Layout& layout);

  /// The silent ranks and those beyond them, ascending.
  std::vector<Rank> missing(const std::vector<Rank>& silent, std::vector<Rank> witnesses) const;

 private:
  std::vector<Rank> neighbours_;       // of all ranks, one after another
  std::vector<std::uint32_t> starts_;  // by rank, and the end
};

}  // namespace spikemux::group
