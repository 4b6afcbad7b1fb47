#include "checkpoint/record/sample_stream.hpp"

#include <utility>

#include "checkpoint/files/sample_sort.hpp"

namespace spikemux::checkpoint {

SampleStream::SampleStream(std::span<const RecordBlocks> sequences, StepRange range) : range_(range) {
  for (const RecordBlocks& sequence : sequences) cursors_.push_back({blocks_of<Sample>(sequence)});
}

std::span<const Sample> SampleStream::next() {
  for (SampleCursor& cursor : cursors_) refill(cursor);
  std::erase_if(cursors_, [](const SampleCursor& cursor) { return cursor.rest.empty(); });
  if (cursors_.empty()) return {};
  if (cursors_.size() == 1) return std::exchange(cursors_[0].rest, {});
  Sample bound = cursors_[0].rest.back();
  for (const SampleCursor& cursor : cursors_) bound = std::min(bound, cursor.rest.back());
  merged_.clear();
  for (SampleCursor& cursor : cursors_) {
    const auto end = std::upper_bound(cursor.rest.begin(), cursor.rest.end(), bound);
    merged_.insert(merged_.end(), cursor.rest.begin(), end);
    cursor.rest = {end, cursor.rest.end()};
  }
  sort_samples(merged_);
  return merged_;
}

void SampleStream::refill(SampleCursor& cursor) const {
  while (cursor.rest.empty() && cursor.next_block < cursor.blocks.size()) {
    ByteReader input(cursor.blocks[cursor.next_block++]);
    const RecordBlockHeader header = read_block_header(input);
    if (header.last_step <= range_.after) continue;
    decode_block(header, input.rest(), cursor.decoded);
    cursor.rest = within<Sample>(cursor.decoded, range_);
  }
}

Bytes merge_samples(std::span<const Bytes> sequences, StepRange range) {
  std::vector<RecordBlocks> views;
  for (const Bytes& blocks : sequences) views.push_back({blocks});
  SampleStream stream(views, range);
  RecordEncoder<Sample> encoder;
  Sample newest;
  for (auto samples = stream.next(); !samples.empty(); samples = stream.next()) {
    check_distinct(std::exchange(newest, samples.back()), samples);
    encoder.add(samples);
  }
  encoder.flush();
  return encoder.take();
}

}  // namespace spikemux::checkpoint
