// Finds the step at which a stored branch left its origin, which may have gone on since.
#pragma once

#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Collective. The options' origin, with an earlier step if the folder holds a branch of `model` from that
/// one.
std::optional<Origin> origin_as_begun(Communicator& communicator, Disk& disk, const RunOptions& options,
                                      Digest model);

}  // namespace spikemux::checkpoint
