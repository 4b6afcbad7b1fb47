// Brings all processes' recorded spikes and samples to the keepers of the record.
#pragma once

#include "checkpoint/record/archive.hpp"

namespace spikemux::checkpoint {

/// Collective, on record_channel. `own` holds this process's entries of `offered`, whose start all share.
/// Returns the last step that all offered, once the keepers have synced every entry up to it.
Step collect_record(const Context& context, const Archive& archive, StepRange offered,
                    std::span<const RecordBlocks> own);

}  // namespace spikemux::checkpoint
