// Machines may leave a run unless two of them are neighbours. An eviction makes new neighbours that the
// user's list does not show, so the marks name them, and their leaving is refused.
#pragma once

#include "checkpoint/checkpoint_search.hpp"
#include "checkpoint/mark.hpp"

namespace spikemux::checkpoint {

std::vector<Bridge> bridges_of(const Context& context);

/// Collective, if the checkpoint of `mark` is lost. Throws InputError if only such neighbours took it with
/// them.
void refuse_loss_by_bridges(const Context& context, const CheckpointChoice& choice, const Mark& mark);

}  // namespace spikemux::checkpoint
