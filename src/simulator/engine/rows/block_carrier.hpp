// Takes the synapses of the blocks that stay in a process from its former network, with what they have
// learned. That is several times faster than drawing them. See journal/cheap-moves.md.
//
// Such a block keeps the feeds that it had, so its own rows are copied as they are, and so are its synapses
// in the pool's rows. The system gets the former pages back meanwhile, so the process holds no synapse twice.
#pragma once

#include <atomic>
#include <optional>

#include "simulator/engine/rows/block_rows.hpp"
#include "simulator/engine/rows/record_copier.hpp"

namespace spikemux::sim {

class Network;

class BlockCarrier {
 public:
  /// For the blocks of `share`, which must have the size of the former ones. Keeps `former`, which is of no
  /// use afterwards.
  BlockCarrier(Network& former, const Share& share);

  const Network& former() const { return former_; }
  /// The block's number in the former network. None if it has arrived.
  std::optional<std::uint32_t> origin_of(std::uint32_t block) const { return origins_[block]; }

  /// Both add the lengths of rows to counters. All workers share the pool's.
  void count_own(std::uint32_t block, SourceCounters& lengths) const;
  void count_pooled(SourceCounters& lengths);

  /// On all workers, before any other synapse is stored: at random places, those would map all new pages
  /// while the former are still there. It raises the counters, which point at the rows' next slots.
  void copy_pooled(const BlockRows& rows, std::span<SynapseStore> stores, SourceCounters& next_slots);
  void copy_own(std::uint32_t block, const BlockRows& rows, std::span<SynapseStore> stores);

 private:
  /// Consecutive rows of the former pool.
  struct Part {
    SynapseType type;
    const RowIndex* index;
    SourceRange sources;
  };

  void release(std::uint32_t former_block);

  Network& former_;
  std::vector<std::optional<std::uint32_t>> origins_;  // by block
  TargetMap positions_;
  bool all_stay_ = true;
  std::vector<Part> parts_;
  std::atomic<std::size_t> next_to_count_ = 0;
  std::atomic<std::size_t> next_to_copy_ = 0;
};

}  // namespace spikemux::sim
