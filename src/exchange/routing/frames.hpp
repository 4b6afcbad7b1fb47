// The content of one interval's frames: this process's block and those that it received, from which it makes
// the frames that it sends and the spikes that it delivers.
//
// A frame is a FrameHead and then arcs of its transfer's origins: each has its start among them, its length,
// and then its origins' blocks. A block comes after twice its length, and n origins without one are 2n - 1.
#pragma once

#include <span>
#include <vector>

#include "exchange/group/parcels.hpp"
#include "exchange/routing/block.hpp"
#include "exchange/routing/filter.hpp"
#include "spikemux/ballot.hpp"

namespace spikemux::routing {

/// The interval, the number of the connect() that its exchange belongs to, and the tally of all ballots seen
/// so far.
class FrameHead final : public group::Preamble {
 public:
  FrameHead(Interval interval, Ballot ballot, std::uint32_t number = 0)
      : interval_(interval), tally_(ballot), number_(number) {}
  void write(ByteWriter& writer) const override;
  void read(Rank from, ByteReader& reader) override;
  Ballot tally() const { return tally_; }

 private:
  Interval interval_;
  Ballot tally_;
  std::uint32_t number_;
};

/// Writes one arc of a frame, whose blocks must be added in order.
class ArcWriter {
 public:
  ArcWriter(Bytes& frame, std::uint32_t start, std::uint32_t count);
  /// `origin` counts the transfer's, as `start` does.
  void add(std::uint32_t origin, ByteView block);
  void finish() { skip_to(end_); }

 private:
  void skip_to(std::uint32_t origin);

  ByteWriter writer_;
  std::uint32_t next_;
  std::uint32_t end_;
};

/// Picks the spikes of some sources from blocks.
class BlockFilter {
 public:
  /// Valid until the next call.
  ByteView select(ByteView block, const KeyCoder& coder, std::uint32_t sources, const SourceSet& set);
  void shrink_after_burst();
  std::size_t bytes() const { return keys_.capacity() * sizeof(Key) + block_.capacity(); }

 private:
  std::vector<Key> keys_;
  Bytes block_;
};

class Frames {
 public:
  Frames(const group::Layout& layout, Rank rank, Placement placement);

  /// By position: what to deliver of the blocks that come. At first that is all.
  void want(std::vector<SourceSet> wanted) { wanted_ = std::move(wanted); }

  /// Starts an interval with this process's spikes.
  void begin(Interval interval, std::span<const Spike> fired);
  /// A frame with those of `arcs` that lie within `origins`, or no bytes if none does. Valid until the next
  /// call.
  ByteView write(const FrameHead& head, group::Arc origins, std::span<const group::Arc> arcs,
                 const Filter& filter);
  /// `frame` must stay in place until the interval's last call. Returns how many origins it has.
  std::uint32_t read(const group::Transfer& transfer, ByteView frame, FrameHead& head);
  /// The origins whose blocks are here, in the order in which they came.
  std::span<const group::Arc> arrived() const { return arrived_; }
  /// The blocks that have come, if any of their sources is wanted. While one thread reads frames, others may
  /// unpack blocks that it has counted.
  std::size_t packed_blocks() const { return packed_.size(); }
  Rank packed_origin(std::size_t block) const { return layout_.rank_at(packed_[block].origin); }
  std::size_t packed_count(std::size_t block) const { return packed_[block].count; }
  void prefetch_blocks(std::size_t first, std::size_t end) const;
  void unpack_block(std::size_t block, std::vector<Spike>& spikes) const;

  const Placement& placement() const { return placement_; }
  std::size_t table_bytes() const;
  std::size_t buffer_bytes() const;

 private:
  struct Packed {
    group::Position origin;
    std::size_t count;
  };

  template <class ForEachKey>
  void append(group::Position origin, std::size_t count, ForEachKey for_each_key,
              std::vector<Spike>& spikes) const;
  Key limit_at(group::Position origin) const { return coder_.limit(sources_at_[origin]); }

  const group::Layout& layout_;
  group::Position own_;
  Placement placement_;
  std::vector<std::uint32_t> sources_at_;  // by position
  std::vector<SourceSet> wanted_;
  KeyCoder coder_{{1, 1}};
  std::vector<Key> own_keys_;
  Bytes own_block_;
  std::vector<ByteView> blocks_;              // by position
  std::vector<Packed> packed_;                // as they came; never reallocated
  std::vector<group::Position> with_blocks_;  // also those that are only passed on
  std::vector<group::Arc> arrived_;
  std::vector<Key> scratch_keys_;
  BlockFilter block_filter_;
  Bytes frame_;
};

}  // namespace spikemux::routing
