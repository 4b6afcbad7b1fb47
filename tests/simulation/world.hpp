// One seed's whole story: a model, a cluster, faults, and the verdict.
#pragma once

#include "simulation/timeline.hpp"

namespace spikemux::simulation {

struct Outcome {
  std::optional<std::string> violation;  ///< It starts with the promise that was broken.
  Digest history = 0;
  unsigned faults = 0;
  unsigned outages_judged = 0;
  Duration virtual_time{};
  unsigned refusals = 0;  ///< Of commands that the witness or a missing disk has stopped.
};

/// What killed processes had allocated is never freed.
Outcome simulate(std::uint64_t seed, StackPool& stacks, Detail detail);

}  // namespace spikemux::simulation
