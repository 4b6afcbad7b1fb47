// Both kept checkpoints may build on one anchor. So on one disk, where nothing else has a copy, that has one.
#pragma once

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

/// On one site, makes a part of an anchor and its copy intact and durable, one from the other. Throws Damage
/// if neither is. It asks nothing of other processes.
void keep_anchor_twice(const Context& context, const CheckpointId& anchor, Rank number,
                       StateKind kind = StateKind::checkpoint);

}  // namespace spikemux::checkpoint
