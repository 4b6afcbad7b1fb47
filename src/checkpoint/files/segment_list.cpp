#include "checkpoint/files/segment_list.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace spikemux::checkpoint {

void SegmentList::set(StepRange range, Epoch epoch) {
  if (range.empty()) return;
  const auto holder = stretches_.lower_bound(range.after);
  const Epoch before = holder == stretches_.end() ? writer_ : holder->second;
  stretches_.erase(holder, stretches_.upper_bound(range.last));
  if (range.after > 0 && before != epoch) stretches_[range.after] = before;
  stretches_[range.last] = epoch;
}

std::vector<StepRange> SegmentList::steps_of(const SegmentId& segment) const {
  if (segment.epoch == writer_) return {segment.range};
  std::vector<StepRange> steps;
  Step after = segment.range.after;
  for (auto stretch = stretches_.upper_bound(after);
       stretch != stretches_.end() && after < segment.range.last; after = stretch++->first) {
    if (stretch->second == segment.epoch)
      steps.push_back({after, std::min(stretch->first, segment.range.last)});
  }
  return steps;
}

std::vector<SegmentPiece> SegmentList::cover(std::span<const SegmentId> segments, StepRange range,
                                             Gaps gaps) const {
  // Of equals the longest file wins, since whoever has merged it removes the others.
  std::vector<std::size_t> longest_first(segments.size());
  std::iota(longest_first.begin(), longest_first.end(), 0);
  std::ranges::stable_sort(longest_first, std::greater(),
                           [&](std::size_t i) { return segments[i].range.steps(); });
  std::vector<SegmentId> listed;
  std::vector<std::size_t> sources;
  for (const std::size_t i : longest_first) {
    for (const StepRange steps : steps_of(segments[i])) {
      listed.push_back({steps, segments[i].epoch});
      sources.push_back(i);
    }
  }
  std::vector<SegmentPiece> pieces = checkpoint::cover(listed, range, gaps);
  for (SegmentPiece& piece : pieces) piece.segment = sources[piece.segment];
  return pieces;
}

void SegmentList::write(ByteWriter& output) const {
  output.put(proven_);
  output.varint(stretches_.size());
  for (const auto& [last, epoch] : stretches_) {
    output.put(last);
    output.put(epoch);
  }
}

SegmentList SegmentList::read(ByteReader& input, Epoch writer) {
  SegmentList list(writer, input.get<Step>());
  Step after = 0;
  for (std::size_t left = input.count(sizeof(Step) + sizeof(Epoch)); left > 0; --left) {
    const auto last = input.get<Step>();
    list.set({std::exchange(after, last), last}, input.get<Epoch>());
  }
  return list;
}

}  // namespace spikemux::checkpoint
