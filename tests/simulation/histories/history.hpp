// An operator replaces, images, splits and leaves out machines at will, and nobody ends the old ones.
#pragma once

#include "simulation/world.hpp"

namespace spikemux::simulation {

/// Half of the seeds are drawn freely, and the others follow the plots of plots.hpp. From seed 3,000,000,000
/// on, all follow those in which a step is stored anew twice.
Outcome play_history(std::uint64_t seed, StackPool& stacks, Detail detail);

}  // namespace spikemux::simulation
