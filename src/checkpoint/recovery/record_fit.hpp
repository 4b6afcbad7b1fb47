// Whether the record that is left is the one that led to a saved state. If all files of some steps are lost,
// a crashed call's segment may hold them, and an application may have computed them otherwise then.
#pragma once

#include "checkpoint/files/counts.hpp"
#include "checkpoint/record/record_survey.hpp"
#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// The steps that must come from the checkpoint's tails: an earlier epoch's segment need not fit its state.
StepRange only_in_tails(const RecordSurvey& record, const CheckpointId& id, const PartSurvey& parts);

/// The spikes and samples of those steps, as the mark lists them, on the first keeper. Nothing on the others.
Counts count_record_once(const Context& context, StepRange range);

/// Both are collective, and compare the digests of the spikes and of the samples.
bool fits_checkpoint(const Context& context, const RecordSurvey& record, const CheckpointId& id,
                     const PartSurvey& parts);
bool fits_summary(const Context& context, const RecordSurvey& record, Step step, const Counts& summary);

}  // namespace spikemux::checkpoint
