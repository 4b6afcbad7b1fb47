// The machines that a member has lately heard of, itself included.
#pragma once

#include <algorithm>
#include <map>

#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

using States = std::map<Machine, const MemberState*>;

struct Roll {
  std::vector<const MemberState*> present;  ///< By machine. Null for one that is not.
  MachineSet reading = {};                  ///< They answer, but have only begun to check their command.
  MachineSet late = {};                     ///< They count as present, but the last calls brought no news.
  States outside = {};                      ///< They wait for a place.

  /// Those of `machines` that are present with a state that `holds`, which sees each different state once.
  template <class Holds>
  MachineSet where(const MachineSet& machines, Holds holds) const {
    std::vector<std::pair<const MemberState*, bool>> seen{{nullptr, false}};
    return those_of(machines, [&](Machine machine) {
      const auto known = std::ranges::find(seen, present[machine], &decltype(seen)::value_type::first);
      if (known != seen.end()) return known->second;
      return seen.emplace_back(present[machine], holds(*present[machine])).second;
    });
  }
};

}  // namespace spikemux::launch
