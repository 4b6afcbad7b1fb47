// Finds out whether all machines of a run see one and the same folder.
#pragma once

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

/// Collective, with the same absolute `folder` on all processes. Why it cannot be the run's witness, or
/// nothing.
std::string obstacle_to_witness(const Context& context, const Path& folder);

}  // namespace spikemux::checkpoint
