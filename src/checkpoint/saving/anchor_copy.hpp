// Both kept checkpoints may build on one anchor. So on one disk, where nothing else has a copy, that has one.
#pragma once

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {

/// Of a part. Throws Damage.
void copy_and_verify(const SealedFile& source, NewFile& copy);

/// On one site, makes a part of an anchor and its copy intact and durable, one from the other. Throws Damage
/// if neither is. It asks nothing of other processes.
void keep_anchor_twice(const Context& context, const CheckpointId& anchor, Rank number,
                       StateKind kind = StateKind::checkpoint);

/// On one site, its leader moves copies that lie beside their parts to their own folder. Releases up to 0.7.1
/// put them there, and so does a merging of several disks. Only once they are mended, and no process reads
/// them.
void move_copies_apart(const Context& context, const CheckpointId& id, StateKind kind);

}  // namespace spikemux::checkpoint
