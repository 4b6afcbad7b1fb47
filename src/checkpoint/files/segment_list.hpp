// The segments that count, as a mark lists them. A crash leaves others, which were never saved, and an
// application may compute their steps otherwise next time.
//
// An epoch has only one version of each step, however its files are cut. So the list names stretches of steps
// with the epoch of their files, which keeps it short, and lets an epoch merge its files without a new mark.
// Another epoch's files are removed only once a mark no longer needs them.
#pragma once

#include <map>

#include "checkpoint/files/segment.hpp"

namespace spikemux::checkpoint {

class SegmentList {
 public:
  /// All segments of the `writer` count, and come first. Its recovery has found that the listed ones up to
  /// `proven` led to the state from which it went on.
  explicit SegmentList(Epoch writer = 0, Step proven = 0) : writer_(writer), proven_(proven) {}

  Epoch writer() const { return writer_; }
  Step proven() const { return proven_; }

  /// Lists that epoch's segments for these steps, in place of any other's.
  void set(StepRange range, Epoch epoch);
  /// The steps for which a segment counts.
  std::vector<StepRange> steps_of(const SegmentId& segment) const;
  /// Pieces that count, from the start of `range` up to its end or the first gap.
  std::vector<SegmentPiece> cover(std::span<const SegmentId> segments, StepRange range,
                                  Gaps gaps = Gaps::stop) const;

  void write(ByteWriter& output) const;
  static SegmentList read(ByteReader& input, Epoch writer);

 private:
  Epoch writer_;
  Step proven_;
  std::map<Step, Epoch> stretches_;  // by the last step of each; they follow each other from step 1
};

/// One for each series that the epoch keeps.
using SegmentLists = std::vector<SegmentList>;

}  // namespace spikemux::checkpoint
