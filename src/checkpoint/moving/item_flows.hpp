// Sends the items of the sources that change their process, straight to their new one and beside the spikes.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "checkpoint/moving/held_items.hpp"

namespace spikemux::checkpoint {

/// By the process that has them in the `other` placement.
using SourcesByPeer = std::map<Rank, std::vector<SourceId>>;

/// Those that `rank` has in `own`, and not in `other`.
SourcesByPeer changing_sources(const Placement& own, const Placement& other, Rank rank);

/// Both block, on Channel::checkpoint, and no process may need both. Once `gives_up` is set, the sender ends
/// its flows early, and both return false.
bool send_items(Communicator& communicator, const SourcesByPeer& takers, const HeldItems& items,
                const std::atomic<bool>& gives_up);
bool receive_items(Communicator& communicator, const SourcesByPeer& givers, ItemWriter& items);

}  // namespace spikemux::checkpoint
