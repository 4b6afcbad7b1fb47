// Which machine each process runs on.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux {

using Machine = std::uint32_t;  ///< From 0. Rank 0 is on machine 0.

class Machines {
 public:
  /// Every machine must have a rank.
  Machines(std::vector<std::string> names, std::vector<Machine> machine_of_rank);
  /// Consecutive ranks on each machine, as evenly as they divide; the first machines get the extra ones.
  static Machines in_blocks(std::vector<std::string> names, Rank processes);

  Machine count() const { return static_cast<Machine>(names_.size()); }
  Rank processes() const { return static_cast<Rank>(machine_of_rank_.size()); }
  Machine of(Rank rank) const { return machine_of_rank_[rank]; }
  const std::string& name(Machine machine) const { return names_[machine]; }
  /// Ascending.
  std::span<const Rank> ranks_on(Machine machine) const { return ranks_[machine]; }

 private:
  std::vector<std::string> names_;
  std::vector<Machine> machine_of_rank_;
  std::vector<std::vector<Rank>> ranks_;
};

}  // namespace spikemux
