// Ties a checkpoint of a script's run to the changes that it includes.
#pragma once

#include "simulator/engine/engine.hpp"

namespace spikemux::launch {

/// After the engine's totals: the step of a checkpoint, and the digest of the changes that it includes.
enum SteeredTotal : std::size_t { total_step = sim::total_count, total_changes, steered_total_count };
static_assert(total_step == 3, "checkpoints store these positions");

/// Collective. Throws InputError on the ranks that know the `changes` of the log in `folder`, if the
/// checkpoint was saved with others.
void require_same_changes(Communicator& communicator, Step step, const ItemReader& items,
                          std::optional<Digest> changes, const Path& folder);

}  // namespace spikemux::launch
