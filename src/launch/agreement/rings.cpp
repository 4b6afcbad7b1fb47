#include "launch/agreement/rings.hpp"

#include <algorithm>
#include <utility>

#include "spikemux/digest.hpp"

namespace spikemux::launch {

// A machine's place does not depend on the others, so most links outlast a change of the generation.
Rings::Rings(Machine self, MachineSet machines) : self_(self), machines_(std::move(machines)) {
  const MachineSet others = without(machines_, {self});
  for (std::uint64_t ring = 0; ring < next_.size(); ++ring) {
    const auto place = [&](Machine machine) { return mix((ring + 1) << 32 | machine); };
    next_[ring].resize(std::min(others.size(), longest_reach));
    const auto is_nearer = [&](Machine one, Machine other) {
      return place(one) - place(self) < place(other) - place(self);
    };
    std::ranges::partial_sort_copy(others, next_[ring], is_nearer);
  }
}

MachineSet Rings::to_call(const std::function<bool(Machine)>& is_enough, std::size_t reach) const {
  if (machines_.size() <= most_that_all_call) return without(machines_, {self_});
  MachineSet called;
  for (const std::vector<Machine>& next : next_) {
    for (std::size_t i = 0; i < std::min(reach, next.size()); ++i) {
      called = united(called, {next[i]});
      if (is_enough(next[i])) break;
    }
  }
  return called;
}

}  // namespace spikemux::launch
