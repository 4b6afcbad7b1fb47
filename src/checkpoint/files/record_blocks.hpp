// Sorted entries of the record, packed into checksummed blocks. A block holds either whole steps of spikes,
// or samples, of which a step may have many blocks. In a sequence of blocks each kind ascends by itself, so
// sequences of later steps can be appended.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "spikemux/digest.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::checkpoint {

/// The steps after + 1 ... last.
struct StepRange {
  Step after = 0;
  Step last = 0;
  bool empty() const { return last <= after; }
  Step steps() const { return last - after; }
  friend auto operator<=>(const StepRange&, const StepRange&) = default;
};

template <class Entry>
inline constexpr bool is_sample = std::is_same_v<Entry, Sample>;

/// Calls `visit` with a Spike and then with a Sample, for their types.
template <class Visit>
void for_each_kind(const Visit& visit) {
  visit(Spike());
  visit(Sample());
}

struct RecordBlockHeader {
  static constexpr std::uint32_t of_samples = 1U << 31;
  static constexpr std::uint32_t tagged = 1U << 30;  ///< With of_samples. Format version 2 had no tags.

  Step last_step = 0;
  std::uint32_t count_and_kind = 0;
  std::uint32_t payload_bytes = 0;
  std::uint32_t check = 0;  ///< Of the fields above, so that a reader can skip a block unread.
  Digest payload_checksum = 0;

  std::uint32_t count() const { return count_and_kind & (has_samples() ? tagged - 1 : of_samples - 1); }
  bool has_samples() const { return (count_and_kind & of_samples) != 0; }
  bool has_tags() const { return has_samples() && (count_and_kind & tagged) != 0; }
};

/// A sequence of blocks that lies in several pieces, each of whole blocks.
using RecordBlocks = std::vector<ByteView>;

/// The blocks of one kind, each as a piece.
template <class Entry>
RecordBlocks blocks_of(const RecordBlocks& sequence);
std::size_t bytes_in(const RecordBlocks& sequence);
Bytes joined(const RecordBlocks& sequence);
/// Whether all entries of these blocks lie within `range`.
bool lies_within(ByteView blocks, StepRange range);

/// The three readers of a block throw FormatError.
RecordBlockHeader read_block_header(ByteReader& input);
void check_block(const RecordBlockHeader& header, ByteView payload);
template <class Entry>
void decode_block(const RecordBlockHeader& header, ByteView payload, std::vector<Entry>& entries);

template <class Entry>
class RecordEncoder {
 public:
  /// Sorted, and none before those added earlier.
  void add(std::span<const Entry> entries);
  /// Ends the last block. No more entries of its steps may follow.
  void flush();
  /// The blocks completed since the last call.
  Bytes take();

 private:
  std::vector<Entry> open_;
  Bytes blocks_;
};

template <>
class RecordEncoder<Sample> {
 public:
  /// Sorted, and none before those added earlier.
  void add(std::span<const Sample> samples);
  /// Ends the last block.
  void flush();
  /// The blocks completed since the last call.
  Bytes take();

 private:
  Bytes room_;  // for the open block's payload
  std::size_t used_ = 0;
  std::uint32_t count_ = 0;
  Sample before_;
  std::uint32_t first_index_ = 0;
  Bytes blocks_;
};

/// The part of sorted entries that lies in `range`.
template <class Entry>
std::span<const Entry> within(std::span<const Entry> sorted, StepRange range) {
  const auto first = std::ranges::upper_bound(sorted, range.after, {}, &Entry::step);
  return {first, std::ranges::upper_bound(first, sorted.end(), range.last, {}, &Entry::step)};
}

/// Sorts and packs.
template <class Entry>
Bytes pack(std::vector<Entry> entries);

}  // namespace spikemux::checkpoint
