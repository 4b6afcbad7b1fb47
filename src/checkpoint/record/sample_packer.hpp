// Packs an application's samples as it gives them, while they are in the cache.
#pragma once

#include "checkpoint/files/record_blocks.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// A sequence of blocks in small pieces, so that it grows without copies and its memory is used again.
struct PackedEntries {
  std::vector<Bytes> pieces = {};
  std::size_t bytes = 0;
  Digest sample_digest = 0;

  void add(Bytes blocks) {
    bytes += blocks.size();
    if (!blocks.empty()) pieces.push_back(std::move(blocks));
  }
};

class SamplePacker {
 public:
  /// After the simulation has advanced through `interval`.
  void take_from(Simulation& simulation, Interval interval);
  /// Since the last cut.
  std::size_t count() const { return count_; }
  PackedEntries cut();

 private:
  std::vector<Sample> portion_;
  Sample newest_;
  std::size_t count_ = 0;
  RecordEncoder<Sample> encoder_;
  PackedEntries packed_;
};

}  // namespace spikemux::checkpoint
