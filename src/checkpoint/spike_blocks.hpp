// Sorted spikes, packed into checksummed blocks. A block holds whole steps, and blocks can be concatenated.
#pragma once

#include <span>
#include <vector>

#include "spikemux/digest.hpp"

namespace spikemux::checkpoint {

/// The steps after + 1 ... last.
struct StepRange {
  Step after = 0;
  Step last = 0;
  bool empty() const { return last <= after; }
  Step steps() const { return last - after; }
  friend auto operator<=>(const StepRange&, const StepRange&) = default;
};

struct BlockHeader {
  Step last_step = 0;
  std::uint32_t spikes = 0;
  std::uint32_t payload_bytes = 0;
  std::uint32_t check = 0;  ///< Of the fields above, so that a reader can skip a block unread.
  Digest payload_checksum = 0;
};

/// These three throw FormatError.
BlockHeader read_block_header(ByteReader& input);
void check_block(const BlockHeader& header, ByteView payload);
void decode_block(const BlockHeader& header, ByteView payload, std::vector<Spike>& spikes);

class BlockEncoder {
 public:
  /// Sorted, and none before those added earlier.
  void add(std::span<const Spike> spikes);
  /// Ends the last block. No more spikes of its steps may follow.
  void flush();
  /// The blocks completed since the last call.
  Bytes take();

 private:
  void encode(std::span<const Spike> spikes);

  std::vector<Spike> open_;
  Bytes blocks_;
};

/// The part of sorted spikes that lies in `range`.
std::span<const Spike> spikes_in(std::span<const Spike> sorted, StepRange range);

/// Sorts and packs.
Bytes pack_spikes(std::vector<Spike> spikes);

/// The spikes of several sequences of blocks, as one sequence for each of some consecutive `slices`.
std::vector<Bytes> slice_blocks(std::span<const Bytes> sequences, std::span<const StepRange> slices);
/// The same for one slice.
Bytes merge_blocks(std::span<const Bytes> sequences, StepRange range);

}  // namespace spikemux::checkpoint
