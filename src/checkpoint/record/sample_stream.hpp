// The samples of several sequences of blocks, in order, with one block of each decoded at a time.
#pragma once

#include "checkpoint/files/record_blocks.hpp"

namespace spikemux::checkpoint {

class SampleStream {
 public:
  /// Keeps the views.
  SampleStream(std::span<const RecordBlocks> sequences, StepRange range);

  /// Valid until the next call. Empty at the end.
  std::span<const Sample> next();

 private:
  struct SampleCursor {
    RecordBlocks blocks;
    std::size_t next_block = 0;
    std::vector<Sample> decoded = {};
    std::span<const Sample> rest = {};
  };

  void refill(SampleCursor& cursor) const;

  StepRange range_;
  std::vector<SampleCursor> cursors_;
  std::vector<Sample> merged_;
};

/// The samples of several sequences, as one.
Bytes merge_samples(std::span<const Bytes> sequences, StepRange range);

}  // namespace spikemux::checkpoint
