// Whom a member calls while the run is held up. A few machines all call each other. More of them form three
// rings, each in its own shuffled order, and call only the next machine in each. So each talks to six others
// however many there are, news crosses a thousand in about six hops, and the loss of a rack splits nothing.
#pragma once

#include <array>
#include <functional>

#include "base/machine_set.hpp"

namespace spikemux::launch {

class Rings {
 public:
  static constexpr std::size_t most_that_all_call = 9;
  /// In each ring, a member calls past so many machines at most.
  static constexpr std::size_t longest_reach = 8;

  Rings() = default;
  /// All members must give the same `machines`.
  Rings(Machine self, MachineSet machines);

  const MachineSet& machines() const { return machines_; }
  /// In each ring the next machines, up to the first that `is_enough`, and no more than `reach`.
  MachineSet to_call(const std::function<bool(Machine)>& is_enough, std::size_t reach) const;

 private:
  Machine self_ = 0;
  MachineSet machines_;
  std::array<std::vector<Machine>, 3> next_;
};

}  // namespace spikemux::launch
