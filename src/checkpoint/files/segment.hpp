// The files of the record, and which of them to read for which steps.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "checkpoint/files/names.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {

/// Follows the name of a segment that a recovery has set aside.
inline constexpr std::string_view damaged_suffix = ".damaged";

class SegmentWriter {
 public:
  /// `folder` is a record's. It writes one file for each series.
  SegmentWriter(Disk& disk, const Path& folder, SegmentId id, StoredRun run,
                std::span<const Series> series = std::array{Series::original});

  void append(ByteView blocks);
  /// Makes the files and their names durable.
  void finish();

 private:
  Disk& disk_;
  Path folder_;
  SegmentId id_;
  StoredRun run_;
  std::deque<NewFile> files_;
  std::uint64_t end_ = body_offset;
};

/// A block of a segment, of which only the header has been read.
struct StoredBlock {
  RecordBlockHeader header;
  std::uint64_t payload_offset = 0;
  Step after = 0;  ///< All its entries must be of later steps.
};

/// Throws Damage.
class SegmentReader {
 public:
  SegmentReader(Disk& disk, const Path& folder, SegmentId id, Series series = Series::original);
  /// For a file of any name.
  SegmentReader(SealedFile file, SegmentId id);

  const StoredRun& run() const { return run_; }
  const SealedFile& file() const { return file_; }
  /// The next spikes or samples in `range`, valid until the next call; spikes as whole steps. Empty at the
  /// end. It passes over the other kind.
  template <class Entry>
  std::span<const Entry> next(StepRange range);
  /// The two halves of next(), of which the second may run on any thread. It may give no entries.
  template <class Entry>
  std::optional<StoredBlock> next_block(StepRange range);
  template <class Entry>
  std::span<const Entry> decode(const StoredBlock& block, StepRange range, Bytes& buffer,
                                std::vector<Entry>& entries) const;
  /// Valid until the next call.
  ByteView checked_payload(const StoredBlock& block);
  /// Checks the rest of the file without decoding it.
  void verify();

 private:
  StoredBlock pass_block();

  SealedFile file_;
  Step last_step_;
  std::array<Step, 2> passed_;  // no later block has spikes, or samples, up to this step
  StoredRun run_;
  std::uint64_t offset_ = body_offset;
  Bytes buffer_;
  std::tuple<std::vector<Spike>, std::vector<Sample>> entries_;
};

/// Of a file in either series.
std::optional<SegmentId> segment_named(const Path& name);
/// The name that a file had before it was set aside, if it was.
Path former_name(const Path& name);

/// Some steps of one segment.
struct SegmentPiece {
  std::size_t segment = 0;  ///< An index into the segments given to cover().
  StepRange range;
};

enum class Gaps { stop, skip };

/// Pieces that follow each other from the start of `range`, up to its end or the first gap. Of the segments
/// that hold a step, the latest epoch's wins, then the longest, then the first.
std::vector<SegmentPiece> cover(std::span<const SegmentId> segments, StepRange range, Gaps gaps = Gaps::stop);

/// The last step of cover().
Step covered_through(std::span<const SegmentId> segments, StepRange range);

}  // namespace spikemux::checkpoint
