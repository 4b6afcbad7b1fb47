// Starts, watches and ends a run. Both functions tell the user what happens, and return the exit status.
#pragma once

#include "launch/start/session/request.hpp"

namespace spikemux::launch {

/// As one rank if mpirun or srun started this process, and else as the launcher of this machine's ranks.
/// It forks, so call it before starting any thread.
int simulate(Request request);

int simulate_reference(Request request);

}  // namespace spikemux::launch
