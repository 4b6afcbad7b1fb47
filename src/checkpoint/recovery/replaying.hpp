// Takes an application to the state of a brief checkpoint.
#pragma once

#include "checkpoint/epoch/spike_log.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/base_survey.hpp"

namespace spikemux::checkpoint {

/// Collective. Has the application replay the log of `brief`, this process's part, and returns the log that
/// the run goes on with.
SpikeLog replay_log(const Context& context, Replayer& host, PartReader& brief, const Chain& chain,
                    const ReplayStart& start, const LinkFiles& links);

/// Collective. Stores the brief checkpoint of `step` anew as a whole one, which needs no earlier files. The
/// keepers must hold the record up to `step`.
CheckpointId make_checkpoint_whole(const Context& context, Replayer& host, Step step, const PartSurvey& parts,
                                   const ReplayStart& start);

}  // namespace spikemux::checkpoint
