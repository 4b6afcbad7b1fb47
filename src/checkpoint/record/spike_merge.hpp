// Merges the spikes of several sequences of the record's blocks.
#pragma once

#include "checkpoint/files/record_blocks.hpp"

namespace spikemux::checkpoint {

/// Gives one sequence for each of some consecutive `slices`.
std::vector<Bytes> slice_spikes(std::span<const Bytes> sequences, std::span<const StepRange> slices);
/// Gives one sequence, with the spikes in `range`.
Bytes merge_spikes(std::span<const Bytes> sequences, StepRange range);

}  // namespace spikemux::checkpoint
