// A failed read takes no saved step back: the file may be intact, and its disk may work again in a moment.
#pragma once

#include "checkpoint/recovery/checkpoint_search.hpp"

namespace spikemux::checkpoint {

/// Collective. The failures that one of the processes has met on the `wanted` paths. Empty if none has any.
std::string failures_anywhere(Communicator& communicator, const NotingDisk& disk,
                              const NotingDisk::Filter& wanted = {});

/// Collective. Throws Fault if less was `found` than the `mark` tells of, and a read has failed, unless the
/// user has accepted that. `held` is the most that any mark says is stored of the record.
void refuse_loss_by_failed_reads(const Context& context, const Findings& found, const Mark& mark, Step held,
                                 const RecoveryOptions& options);

}  // namespace spikemux::checkpoint
