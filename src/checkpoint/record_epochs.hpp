// Which segments may stand for a step. A crash leaves segments that were never saved, and a host may compute
// their steps otherwise next time. So one of too early an epoch is a gap.
#pragma once

#include <map>

#include "checkpoint/segment.hpp"

namespace spikemux::checkpoint {

/// The earliest epoch that counts for each step. Any does for a step that was never set.
class RecordEpochs {
 public:
  void set(StepRange range, Epoch epoch);
  /// By the last step of each. They follow each other from step 1.
  const std::map<Step, Epoch>& stretches() const { return stretches_; }
  /// Like the free cover(), but ends where only segments of too early an epoch are left.
  std::vector<SegmentPiece> cover(std::span<const SegmentId> segments, StepRange range) const;

 private:
  std::map<Step, Epoch> stretches_;
};

}  // namespace spikemux::checkpoint
