// Moves the files of a chain apart if another list of machines, or a mending, has left them close together.
#pragma once

#include "checkpoint/recovery/chain_mending.hpp"

namespace spikemux::checkpoint {

/// Collective. It takes files from the machines of an earlier
/// list, so the marks must name today's. Returns the links that stay close, for lack of room. Throws Fault if
/// the list is not to blame.
std::vector<Link> spread_chain(const Context& context, const Chain& chain, MendedChain mended,
                               RunObserver& observer);

}  // namespace spikemux::checkpoint
