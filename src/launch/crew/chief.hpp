// The crew's process on the script's machine. The script asks it in packets of JSON, through the socket that
// is its standard input. python/spikemux/nest/crew.py has the questions.
#pragma once

#include "launch/crew/crew.hpp"

namespace spikemux::launch {

int be_chief(const Request& request, const CrewOptions& options);

}  // namespace spikemux::launch
