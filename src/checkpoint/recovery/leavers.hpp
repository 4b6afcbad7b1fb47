// A list of machines that has lost the last save is refused, since the user may still have those disks.
#pragma once

#include "checkpoint/recovery/checkpoint_search.hpp"

namespace spikemux::checkpoint {

/// Collective. Throws InputError if the last save is lost and a disk of its epoch may have left the run,
/// unless some process accepts that. `mark` is the newest that is known.
void refuse_loss_by_leavers(const Context& context, const CheckpointChoice& choice, const Mark& mark,
                            const RecoveryOptions& options);

}  // namespace spikemux::checkpoint
