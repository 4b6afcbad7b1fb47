#include "checkpoint/record/copying.hpp"

#include <cstdint>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/streaming.hpp"

namespace spikemux::checkpoint {
namespace {

/// Gives a piece as a sequence of blocks. Only those at its ends must be decoded.
class PieceReader {
 public:
  PieceReader(const Context& context, const StoredPiece& piece)
      : spikes_(piece.open(context.disk)), samples_(piece.open(context.disk)), range_(piece.range) {
    if (piece.folder == record_in(context.folder)) require_own_segment(context, spikes_);
  }

  /// None at the end.
  void next(Bytes& blocks) {
    blocks.clear();
    add_blocks<Spike>(spikes_, blocks);
    add_blocks<Sample>(samples_, blocks);
  }

 private:
  template <class Entry>
  void add_blocks(SegmentReader& segment, Bytes& blocks) {
    while (blocks.size() < stream_chunk_bytes) {
      const std::optional<StoredBlock> block = segment.next_block<Entry>(range_);
      if (!block) return;
      const bool has_todays_form = !is_sample<Entry> || block->header.has_tags();
      if (has_todays_form && block->after >= range_.after && block->header.last_step <= range_.last) {
        ByteWriter(blocks).put(block->header);
        ByteWriter(blocks).raw(segment.checked_payload(*block));
        continue;
      }
      Bytes payload;
      std::vector<Entry> entries;
      RecordEncoder<Entry> encoder;
      encoder.add(segment.decode(*block, range_, payload, entries));
      encoder.flush();
      ByteWriter(blocks).raw(encoder.take());
    }
  }

  SegmentReader spikes_;
  SegmentReader samples_;
  StepRange range_;
};

SegmentWriter begin_copy(const Context& context, StepRange range, Series series) {
  return {context.disk,
          record_in(context.folder),
          {range, epoch_of_copies(context)},
          context.run(),
          std::array{series}};
}

}  // namespace

std::uint64_t send_pieces(const Context& context, std::span<const StoredPiece> pieces, Rank receiver,
                          Series series) {
  const bool is_own = receiver == context.rank();
  std::vector<StepRange> ranges;
  for (const StoredPiece& piece : pieces) ranges.push_back(piece.range);
  if (!is_own) context.communicator.send(record_channel, receiver, to_bytes(ranges));
  std::uint64_t bytes = 0;
  for (const StoredPiece& piece : pieces) {
    PieceReader reader(context, piece);
    const auto next_chunk = [&](Bytes& chunk) {
      reader.next(chunk);
      bytes += chunk.size();
    };
    if (!is_own) {
      stream(context.communicator, record_channel, Outflow{receiver, next_chunk}, {});
      continue;
    }
    SegmentWriter copy = begin_copy(context, piece.range, series);
    for (Bytes chunk; next_chunk(chunk), !chunk.empty();) copy.append(chunk);
    copy.finish();
  }
  return bytes;
}

void receive_pieces(const Context& context, Rank sender, Series series) {
  const Bytes ranges = context.communicator.receive(record_channel, sender);
  for (const StepRange range : ByteReader(ranges).array<StepRange>()) {
    SegmentWriter copy = begin_copy(context, range, series);
    const Inflow inflow{sender, [&](ByteView chunk) { copy.append(chunk); }};
    stream(context.communicator, record_channel, {}, {inflow});
    copy.finish();
  }
}

}  // namespace spikemux::checkpoint
