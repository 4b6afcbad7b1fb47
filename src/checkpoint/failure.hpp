// What an error on one process means for the others.
#pragma once

#include <exception>

#include "spikemux/communicator.hpp"

namespace spikemux::checkpoint {

/// Ends every blocking call on every process: with EpochEnded after Damage, which a recovery can mend, and
/// otherwise with PeerAborted.
void spread_failure(Communicator& communicator, const std::exception_ptr& error);

}  // namespace spikemux::checkpoint
