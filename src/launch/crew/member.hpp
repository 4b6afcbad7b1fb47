// The crew's process on a machine that only serves.
#pragma once

#include "launch/crew/crew.hpp"

namespace spikemux::launch {

/// Returns once the script has ended well. It throws if that has failed or gone on without this machine.
int be_member(const Request& request, const CrewOptions& options);

}  // namespace spikemux::launch
