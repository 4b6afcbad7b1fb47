// Frames that were sent for an exchange which their receiver gave up.
#pragma once

#include "spikemux/communicator.hpp"

namespace spikemux::routing {

/// Collective. Takes all spike frames that have been sent to this process, also those still under way, and
/// drops them.
void drop_leftover_frames(Communicator& communicator);

}  // namespace spikemux::routing
