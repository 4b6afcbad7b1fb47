// A list of machines that has lost the last save is refused, since the user may still have those disks.
#pragma once

#include "checkpoint/checkpoint_search.hpp"

namespace spikemux::checkpoint {

/// Collective, if the checkpoint of `mark` is lost. Throws InputError if a disk of its epoch has left the
/// run, unless some process `accepts` that.
void refuse_loss_by_leavers(const Context& context, const CheckpointChoice& choice, const Mark& mark,
                            bool accepts);

}  // namespace spikemux::checkpoint
