// Finds the step at which a stored branch left its origin, which may have gone on since.
#pragma once

#include "checkpoint/context.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Collective. The latest that any machine knows of the origin, if the host has given only its folder.
Origin find_origin(Communicator& communicator, Disk& disk, Origin given);

/// Collective. The origin that was `found` for the options' one, with another step if the folder holds a
/// branch of `model` from that. Throws InputError if a branch would begin before the origin's unsaved end.
std::optional<Origin> origin_as_begun(Communicator& communicator, Disk& disk, const RunOptions& options,
                                      const std::optional<Origin>& found, Digest model);

/// A start that died before its first save has left copies of the origin's files. If they are of this branch
/// but for its first step, the leader removes them.
void remove_unsaved_start(const Context& context, const RunOptions& options, Digest model);

/// The recovery looks at no checkpoint before a branch's first step, and would remove those of another run.
void refuse_earlier_checkpoints(const Context& context, Digest model);

}  // namespace spikemux::checkpoint
