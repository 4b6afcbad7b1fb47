// What the folders of a run tell a branch that is to begin from it.
#pragma once

#include "spikemux/communicator.hpp"
#include "spikemux/origin.hpp"

namespace spikemux::checkpoint {

/// Collective. Fills in what the application has left open, from the latest that any machine knows. What none
/// knows stays 0.
Origin find_origin(Communicator& communicator, Disk& disk, Origin given);

/// Throws InputError unless a new branch is sure of its first step.
void require_sure_step(const Origin& origin);

}  // namespace spikemux::checkpoint
