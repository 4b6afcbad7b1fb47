#include "checkpoint/record/spike_merge.hpp"

#include <limits>

#include "checkpoint/files/spike_sort.hpp"

namespace spikemux::checkpoint {
namespace {

/// Walks through the spikes of a sequence of blocks, one decoded block at a time.
class SpikeCursor {
 public:
  SpikeCursor(ByteView blocks, Step skip_through) : input_(blocks), skip_through_(skip_through) {}

  /// The last step that is decoded, after decoding more if all was taken. The largest step at the end.
  Step decoded_through() {
    while (rest_.empty() && !input_.empty()) {
      const RecordBlockHeader header = read_block_header(input_);
      const ByteView payload = input_.raw(header.payload_bytes);
      if (header.has_samples() || header.last_step <= skip_through_) continue;
      decode_block(header, payload, entries_);
      rest_ = entries_;
    }
    return rest_.empty() ? std::numeric_limits<Step>::max() : rest_.back().step;
  }

  std::span<const Spike> take_through(Step step) {
    const std::span<const Spike> taken = within(rest_, {0, step});
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

 private:
  ByteReader input_;
  Step skip_through_;
  std::vector<Spike> entries_;
  std::span<const Spike> rest_;
};

}  // namespace

std::vector<Bytes> slice_spikes(std::span<const Bytes> sequences, std::span<const StepRange> slices) {
  if (sequences.size() == 1 && slices.size() == 1 && lies_within(sequences[0], slices[0]))
    return {joined(blocks_of<Spike>({sequences[0]}))};
  std::vector<SpikeCursor> cursors;
  cursors.reserve(sequences.size());
  for (const Bytes& blocks : sequences) cursors.emplace_back(blocks, slices.front().after);
  RecordEncoder<Spike> encoder;
  std::vector<Spike> spikes;
  std::vector<Bytes> sliced;
  for (const StepRange slice : slices) {
    for (Step through = slice.after; through < slice.last;) {
      through = slice.last;
      for (auto& cursor : cursors) through = std::min(through, cursor.decoded_through());
      spikes.clear();
      for (auto& cursor : cursors) {
        const std::span<const Spike> run = within(cursor.take_through(through), slice);
        spikes.insert(spikes.end(), run.begin(), run.end());
      }
      if (cursors.size() > 1) sort_spikes(spikes);
      encoder.add(spikes);
    }
    encoder.flush();
    sliced.push_back(encoder.take());
  }
  return sliced;
}

Bytes merge_spikes(std::span<const Bytes> sequences, StepRange range) {
  return std::move(slice_spikes(sequences, {&range, 1}).front());
}

}  // namespace spikemux::checkpoint
