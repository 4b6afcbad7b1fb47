// Tells a script that is started again what it has asked of its kept run before, and what it was answered.
// python/spikemux/nest/recollection.py reads that, and says how it is laid out.
#pragma once

#include "launch/start/session/request.hpp"

namespace spikemux::launch {

/// Writes to the descriptor, and changes nothing in the folder. It first waits for a run that is still
/// ending. Throws InputError if no script can go on with the run. If the folder only lacks files that other
/// machines may have, it writes why in place of the answers.
void recollect(const Request& request, int output);

}  // namespace spikemux::launch
