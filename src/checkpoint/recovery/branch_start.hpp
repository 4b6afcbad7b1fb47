// A branch that has begun keeps the first step that its files name, though its origin may have gone on since.
#pragma once

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/files/noting_disk.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Collective. The origin that was `found` for the options' one, as the folders name it if they hold a branch
/// of `model` from that. Throws InputError if they hold none, and none can begin.
Origin origin_as_begun(Communicator& communicator, NotingDisk& disk, const RunOptions& options, Origin found,
                       Digest model);

/// For the files that a recovery would not look at, and then remove: a mark, and checkpoints before a
/// branch's first step.
void refuse_other_runs(const Context& context, Digest model);

/// A start that died before its first save has left copies of the origin's files. If they are of this branch
/// but for its first step, the leader removes them. `origins_step` is how far that is saved by now.
void remove_unsaved_start(const Context& context, Digest model, Step origins_step);

}  // namespace spikemux::checkpoint
