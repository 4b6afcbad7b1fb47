// Gives a branch's first checkpoint the copies back that a lost disk has taken.
//
// Storing it anew would take its room a second time, which a branch that stores slices does not have.
#pragma once

#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// Collective, on several sites. False if some files of the whole checkpoint `id` do not lie where a save
/// would put them, or if a disk refuses one. It removes nothing. Throws Damage.
bool add_missing_copies(const Context& context, const CheckpointId& id, PartSurvey parts);

}  // namespace spikemux::checkpoint
