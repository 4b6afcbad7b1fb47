// What happens to the launchers, and what must follow.
#pragma once

#include "simulation/timeline.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::simulation {

struct Verdict {
  std::optional<std::string> violation;
  unsigned generations_run = 0;
};

/// A few machines: random faults, then a resume on all, then one machine after the other lost for good.
Verdict tell_story(std::uint64_t seed, StackPool& stacks, Detail detail);

/// Machines on two or more disks, of which one disk's come back after they were replaced.
Verdict tell_story_of_replacement(std::uint64_t seed, StackPool& stacks, Detail detail);

/// Loses the last machine and then the first, and prints what that costs.
Verdict tell_large_story(Machine count, StackPool& stacks);

}  // namespace spikemux::simulation
