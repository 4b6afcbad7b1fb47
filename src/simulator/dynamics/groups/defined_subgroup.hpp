// The kernel for neurons whose equations a user has defined.
#pragma once

#include "simulator/dynamics/groups/subgroup.hpp"

namespace spikemux::sim {

/// A SubgroupKernel.
void advance_defined_neurons(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output);

}  // namespace spikemux::sim
