// Starts this machine's share of a run's processes, which talk over TCP and shared memory.
#pragma once

#include "launch/start/session/request.hpp"

namespace spikemux::launch {

int run_as_launcher(Request request);

}  // namespace spikemux::launch
