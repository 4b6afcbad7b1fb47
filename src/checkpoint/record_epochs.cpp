#include "checkpoint/record_epochs.hpp"

#include <algorithm>

namespace spikemux::checkpoint {

void RecordEpochs::set(StepRange range, Epoch epoch) {
  if (range.after >= range.last) return;
  const auto holder = stretches_.lower_bound(range.after);
  const Epoch before = holder == stretches_.end() ? 0 : holder->second;
  stretches_.erase(holder, stretches_.upper_bound(range.last));
  if (range.after > 0 && before != epoch) stretches_[range.after] = before;
  stretches_[range.last] = epoch;
}

std::vector<SegmentPiece> RecordEpochs::cover(std::span<const SegmentId> segments, StepRange range) const {
  std::vector<SegmentPiece> pieces;
  for (const SegmentPiece& piece : checkpoint::cover(segments, range)) {
    Step through = piece.range.after;
    auto stretch = stretches_.upper_bound(through);
    for (; through < piece.range.last && stretch != stretches_.end() &&
           stretch->second <= segments[piece.segment].epoch;
         ++stretch)
      through = std::min(stretch->first, piece.range.last);
    if (stretch == stretches_.end()) through = piece.range.last;
    if (through > piece.range.after) pieces.push_back({piece.segment, {piece.range.after, through}});
    if (through < piece.range.last) break;
  }
  return pieces;
}

}  // namespace spikemux::checkpoint
