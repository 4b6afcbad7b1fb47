// One process's file of a checkpoint: its items, its counts, and its spikes that no segment holds yet.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>

#include "checkpoint/files/counts.hpp"
#include "checkpoint/files/item_index.hpp"
#include "checkpoint/files/names.hpp"
#include "checkpoint/files/read_ahead.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {

struct PartHeader {
  CheckpointId checkpoint;
  Rank part = 0;
  Step tail_after = 0;  ///< The part holds its spikes after this step, and relies on segments for the others.
  Digest model = 0;
  Digest placement = 0;
  std::uint64_t sources = 0;  ///< In all parts.
};

/// Throws Damage.
void read_item(const SealedFile& file, const ItemEntry& entry, Bytes& item);

/// What `read` gives for the first file in a checkpoint's folder for which it throws no Damage. Asking for
/// part 0 by name spares a thousand machines on one file system from listing a thousand parts each.
template <class Read>
auto from_any_part(Disk& disk, const Path& folder, const Read& read) {
  std::optional<decltype(read(folder))> result;
  const auto is_read = [&](const PartName& name) {
    try {
      result = read(folder / name.name());
    } catch (const Damage&) {
    }
    return result.has_value();
  };
  if (!is_read(PartName()))
    std::ranges::any_of(parse_all<PartName>(list_unless_broken(disk, folder)), is_read);
  return result;
}

/// Items go straight into the file: large ones one by one, small ones in batches.
class PartWriter final : public ItemWriter {
 public:
  /// With an `anchor`, the items are brief, and log the spikes after that step.
  PartWriter(Disk& disk, const Path& path, Placement placement, Rank rank, std::optional<Step> anchor = {},
             Chain chain = {});

  /// Before the first add(). Items then wait in this room until seal(), as far as it reaches. A file takes
  /// one write at a time, and any may wait for the disk.
  void hold_in(std::span<std::byte> room) { held_ = room; }
  /// After the last add(): the room that it has left. That begins at a page if the whole did.
  std::span<std::byte> unused_room() const;
  void add(SourceId id, ByteView item) override;
  /// After the last add(). `tail` holds blocks of spikes.
  void seal(const PartHeader& header, const StoredRun& run, const Counts& counts, ByteView tail);

  const Placement& placement() const { return placement_; }
  std::optional<Step> anchor() const { return anchor_; }
  const Chain& chain() const { return chain_; }
  std::uint64_t item_bytes() const { return end_; }  ///< But for the last batches.
  /// After the last add(): about the size of the sealed file, without a tail.
  std::uint64_t expected_bytes() const;
  std::uint64_t sealed_bytes() const { return sealed_bytes_; }
  NewFile& output() { return output_; }

 private:
  struct alignas(64) ItemBatch {
    std::atomic<bool> taken = false;
    Bytes bytes;
    std::vector<ItemEntry*> entries;
  };

  ItemEntry& claim_entry(SourceId id);
  ItemBatch* take_batch();
  void flush(ItemBatch& batch);
  void write_held();
  std::uint64_t append(ByteView bytes);

  NewFile output_;
  Placement placement_;
  Rank rank_;
  std::optional<Step> anchor_;
  Chain chain_;
  std::vector<ItemEntry> index_;
  std::atomic<std::uint64_t> end_ = body_offset;
  std::array<ItemBatch, 64> batches_;
  std::uint64_t sealed_bytes_ = 0;
  std::span<std::byte> held_;  // as the file will be, so that the pages of both are alike
};

/// Throws Damage.
class PartReader final : public ItemReader {
 public:
  PartReader(Disk& disk, const Path& path) : PartReader(SealedFile(disk, path, FileKind::part)) {}
  explicit PartReader(SealedFile file);

  const PartHeader& header() const { return header_; }
  const StoredRun& run() const { return run_; }
  const Counts& counts() const { return counts_; }
  const std::vector<ItemEntry>& index() const { return index_; }
  const Bytes& tail() const { return tail_; }
  /// Only of a brief part.
  std::optional<Step> anchor() const { return anchor_; }
  const Chain& chain() const { return chain_; }
  const SealedFile& file() const { return file_; }

  void read(SourceId id, Bytes& item) override;
  Totals totals() const override { return counts_.totals; }

  /// Gives each item once, checked, in few large reads.
  class Scan {
   public:
    /// Starts at `start` (0 to 1) of the way through the file, and wraps around.
    explicit Scan(const PartReader& part, double start = 0);
    /// Of some entries of its index.
    Scan(const PartReader& part, std::span<const ItemEntry> entries);
    bool done() const { return next_ == entries_.size(); }
    /// The item is valid until the next call.
    std::pair<SourceId, ByteView> next();

   private:
    const PartReader& part_;
    std::vector<ItemEntry> entries_;
    std::size_t next_ = 0;
    Bytes window_;
    std::uint64_t window_offset_ = 0;
  };

  void verify() const;

 private:
  SealedFile file_;
  PartHeader header_;
  StoredRun run_;
  Counts counts_;
  std::vector<ItemEntry> index_;  // by ascending id
  std::unique_ptr<ReadAhead> read_ahead_;
  Bytes tail_;
  Chain chain_;
  std::optional<Step> anchor_;
};

}  // namespace spikemux::checkpoint
