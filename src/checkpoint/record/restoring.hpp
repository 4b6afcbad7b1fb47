// Gives the steps of the record the copies back that they lack.
#pragma once

#include "checkpoint/record/keeper.hpp"
#include "checkpoint/record/record_survey.hpp"

namespace spikemux::checkpoint {

/// Collective. Afterwards no damaged segment counts, and each step up to `through` is on the sites that
/// copy_places.hpp asks for. Only the first site may lack steps, up to `proven`, which have all copies
/// without it. Those up to `proven` fit a checkpoint of the epoch `proven_for`.
RestoredRecord restore_copies(const Context& context, const RecordSurvey& survey, Step through, Step proven,
                              Epoch proven_for);

}  // namespace spikemux::checkpoint
