// What an error on one process means for the others.
#pragma once

#include <exception>

#include "checkpoint/context.hpp"

namespace spikemux::checkpoint {

/// Ends every blocking call on every process: with EpochEnded after Damage, which a recovery can mend, and
/// otherwise with PeerAborted.
void spread_failure(Communicator& communicator, const std::exception_ptr& error);

/// A later epoch in a shared folder removes this one's unfinished files. For a DiskError beside such an
/// epoch, this ends the own one and returns EpochEnded, so the next join decides who keeps the rank. Else
/// `error`.
std::exception_ptr unless_overtaken(const Context& context, const std::exception_ptr& error);

}  // namespace spikemux::checkpoint
