// Gives the older of the two kept checkpoints its second disk back.
//
// A run that goes on replaces that checkpoint with its next save. One that is at its end keeps it for good.
#pragma once

#include <set>

#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

/// Collective. Also mends what `older` builds on. It leaves out what the disks have no room for, since no
/// saved step depends on it. Throws Damage.
void mend_fallback(const Context& context, const SavedCheckpoint& older, const std::set<Path>& distrusted);

}  // namespace spikemux::checkpoint
