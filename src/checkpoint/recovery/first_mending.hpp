// Gives a branch's first checkpoint the copies back that a lost disk has taken.
//
// Storing it anew would take its room a second time, which a branch that stores slices does not have.
#pragma once

#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// Collective, on several sites. The whole checkpoint `id` stays in its layout. False if a part has too many
/// files in one rack, or if a disk refuses one. It removes nothing. Throws Damage.
bool add_missing_copies(const Context& context, const CheckpointId& id, PartSurvey parts);

}  // namespace spikemux::checkpoint
