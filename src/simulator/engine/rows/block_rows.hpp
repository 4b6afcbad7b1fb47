// The rows of a process whose neurons come in blocks: each block has its own, for each of its feeds.
// The pool counts as one more block, after the last.
//
// A type's slots lie block by block, and within a block by source. The exchange knows only the feeds' ranges.
#pragma once

#include <functional>
#include <vector>

#include "simulator/engine/layout/feeds.hpp"
#include "simulator/engine/layout/share.hpp"
#include "simulator/engine/rows/row_index.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// A number for each source of a block's feeds. One worker's, for one block after another, or the pool's.
class SourceCounters {
 public:
  /// All are 0.
  void start(std::span<const Feed> feeds);
  /// Then each of so many parts sets some to the low bits of their rows' first slots.
  void point_at(std::span<const RowIndex> indices, Worker part = 0, Worker parts = 1);
  std::span<std::uint32_t> of(std::size_t feed) {
    return {counters_.data() + firsts_[feed], firsts_[feed + 1] - firsts_[feed]};
  }

  std::uint32_t& at(SynapseType type, SourceId source) {
    const std::size_t feed = feed_of(type, source);
    return of(feed)[source - feeds_[feed].sources.first];
  }

  /// Calls visit(i, feed, counter) for each of the sources.
  template <class Visit>
  void for_each(SynapseType type, std::span<const SourceId> sources, Visit visit) {
    for (std::size_t i = 0; i < sources.size();) {
      const std::size_t feed = feed_of(type, sources[i]);
      const std::span<std::uint32_t> counters = of(feed);
      for (const SourceId first = feeds_[feed].sources.first;
           i < sources.size() && sources[i] - first < counters.size(); ++i)
        visit(i, feed, counters[sources[i] - first]);
    }
  }

 private:
  std::size_t feed_of(SynapseType type, SourceId source) const;

  std::span<const Feed> feeds_;
  std::vector<std::size_t> firsts_;  // by feed, and one more
  LargeArray<std::uint32_t> counters_;
};

class BlockRows {
 public:
  BlockRows(const Share& share, const RowTypes& row_types)
      : share_(share), row_types_(row_types), blocks_(share.blocks() + 1), types_(row_types.size()) {}

  std::uint32_t pool() const { return share_.blocks(); }

  /// Once for each block, by any workers at once, with the lengths of its rows.
  void add(std::uint32_t block, std::span<const Feed> feeds, SourceCounters& lengths);
  void assign_slots(Workers& workers);

  /// Without those that have no synapse, and cut to the sources from the first to the last that has one.
  std::span<const Feed> feeds(std::uint32_t block) const { return blocks_[block].feeds; }
  /// By feed.
  std::span<const RowIndex> indices(std::uint32_t block) const { return blocks_[block].indices; }
  Slot slot_count(SynapseType type) const { return types_[type].slots; }
  /// The ranges that the type's feeds cover, ascending and apart. Each of their sources has one trace. Those
  /// of a pooled part count for its whole.
  std::span<const SourceRange> sources(SynapseType type) const { return types_[type].sources; }
  std::uint32_t source_count(SynapseType type) const;
  /// That of the first neuron of the block whose synapse this is, and 0 in the pool.
  std::uint32_t first_position(SynapseType type, Slot slot) const;
  /// Those of the worker's blocks, block by block and then by source. One worker has the pool.
  void for_own_indices(Worker worker, SynapseType type,
                       const std::function<void(const RowIndex&)>& visit) const;
  /// Their rows that are not empty, but each worker has a part of the pool's.
  void for_own_rows(Worker worker, SynapseType type, const std::function<void(const Row&)>& visit) const;
  std::size_t bytes() const;

 private:
  struct Block {
    std::vector<Feed> feeds;
    std::vector<RowIndex> indices;
    LargeArray<std::uint64_t> words;  // until assign_slots()
  };
  struct Start {
    Slot slot;
    std::uint32_t block;
  };
  struct OfType {
    Slot slots = 0;
    std::vector<SourceRange> sources;
    std::vector<Start> starts;  // of the blocks that have some
  };

  const Share& share_;
  const RowTypes& row_types_;
  std::vector<Block> blocks_;
  std::vector<OfType> types_;
  LargeArray<std::uint64_t> words_;
};

}  // namespace spikemux::sim
