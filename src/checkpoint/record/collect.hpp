// Brings all processes' recorded spikes and samples to the sites that keep them.
#pragma once

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

struct Collected {
  StepRange range;          ///< Up to the last step that all offered.
  std::uint64_t bytes = 0;  ///< That they offered.
};

/// Collective, on record_channel. `own` holds this process's entries of `offered`, whose start all share.
/// Returns once the leaders of the `keepers` have synced them as a segment.
Collected collect_record(const Context& context, std::span<const Machine> keepers, StepRange offered,
                         std::span<const RecordBlocks> own);

}  // namespace spikemux::checkpoint
