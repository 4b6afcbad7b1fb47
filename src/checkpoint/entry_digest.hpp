// Tells whether two sources have the same spikes and samples, in whatever order and blocks.
#pragma once

#include "checkpoint/sample_packer.hpp"

namespace spikemux::checkpoint {

/// The digests of parts add up to that of the whole.
template <class Entry>
Digest digest_of_entries(std::span<const Entry> entries) {
  Digest sum = 0;
  for (const Entry& entry : entries) sum += checksum(bytes_of(entry));
  return sum;
}

Digest digest_of_samples(const PackedEntries& samples);

/// Of the spikes and samples of those steps in a keeper's folder.
Digest digest_of_record(Disk& disk, const Path& run_folder, StepRange range);

}  // namespace spikemux::checkpoint
