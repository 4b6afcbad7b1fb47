// Demands a new secret where a replaced machine could take saved steps back. See
// journal/replaced-machines.md.
#pragma once

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/epoch/mark.hpp"

namespace spikemux::checkpoint {

/// Collective. Returns the secrets for this epoch's marks. `own` is the mark of the site that this process
/// leads, and `marked` the newest epoch of any site's. Throws InputError as RunOptions::demands_new_secret
/// says.
std::vector<Digest> settle_secrets(const Context& context, const MarkFile& own, Epoch marked,
                                   bool demands_new);

/// Collective. Comes before the epoch's first mark, so that a folder which misses that mark knows of it.
void note_meeting(const Context& context);

}  // namespace spikemux::checkpoint
