// The first of two steps that take connections, which are drawn by target, to their rows, which lie by
// source.
//
// Written straight to its row, each synapse would cost a cache line from memory and a look-up of its page. So
// it is first appended to its *bin*: the slots of all rows of one type and range of sources. There are so few
// bins that their ends stay in the cache. BinSorter then sorts each bin, which fits the cache, into its rows.
//
// A synapse waits in its bin as a finished record, but for the target's bits. These hold
//
//   | source within the bin | target within its group |
//
// A worker draws one *group* of consecutive targets of one tile at a time, and notes where each ends in every
// bin.
#pragma once

#include <vector>

#include "simulator/engine/layout/share.hpp"
#include "simulator/engine/rows/synapse_store.hpp"

namespace spikemux::sim {

class SourceBins {
 public:
  /// A bin's slots. The exchange keeps a type's packed rows behind its dense ones, so there are two runs.
  struct Slots {
    std::array<Slot, 2> firsts = {};
    std::array<std::uint32_t, 2> sizes = {};

    std::uint32_t size() const { return sizes[0] + sizes[1]; }
    Slot at(std::uint32_t place) const {
      return place < sizes[0] ? firsts[0] + place : firsts[1] + (place - sizes[0]);
    }
    /// False if the row continues neither run, or the bin gets too long.
    bool add(const Row& row);
  };

  /// Of a synapse in a BinSorter's copy: its record, and in the last two bytes its source within the bin.
  static constexpr std::size_t copy_bytes(std::size_t record_bytes) {
    return std::max<std::size_t>(8, record_bytes + 2);
  }

  SourceBins(const Model& model, const RowTypes& row_types, const Share& share);

  /// Beside Exchange::count().
  void count(Worker worker, SynapseType type, std::span<const SourceId> sources);
  /// After Exchange::assign_slots(). False if this network cannot be built through bins, or only with much
  /// memory.
  bool lay_out(const Exchange& exchange, const InputGeometry& geometry, std::span<const SynapseStore> stores,
               Workers& workers);

  unsigned source_bits() const { return source_bits_; }
  unsigned group_bits() const { return group_bits_; }
  std::uint32_t groups(Worker worker) const { return writers_[worker].groups; }

  /// Gives the connections of the worker's present group their slots, and the bits that stand for their
  /// targets.
  void append(Worker worker, SynapseType type, const SynapseStore& store, std::span<const SourceId> sources,
              std::span<const std::uint32_t> targets_in_group, Slot* slots, std::uint32_t* target_bits);
  void end_group(Worker worker, std::uint32_t group);

  /// Bins are numbered through all types.
  std::uint32_t bin_of(SynapseType type, SourceId source) const {
    return (source >> source_bits_) + offsets_[type];
  }
  /// In the table that `worker` fills.
  const Slots& slots(Worker worker, std::uint32_t bin) const { return tables_[table_of(worker)][bin]; }
  /// A place in the bin. In a table that workers share, their groups lie one worker after the other.
  std::uint32_t end_of_group(Worker worker, std::uint32_t group, std::uint32_t bin) const {
    return writers_[worker].group_ends[index_of(worker, group, bin)];
  }

 private:
  static constexpr std::uint32_t bins_per_line = 16;

  struct alignas(64) Writer {
    std::vector<std::uint32_t> places;  ///< By bin: first the worker's count, then its next place.
    std::uint32_t groups = 0;
    LargeArray<std::uint32_t> group_ends;
  };

  std::size_t table_of(Worker worker) const { return tables_.size() == 1 ? 0 : worker; }
  /// The ends of one group are written in whole cache lines, and those of one bin are read in a sequence.
  std::size_t index_of(Worker worker, std::uint32_t group, std::uint32_t bin) const {
    return (std::size_t{bin / bins_per_line} * groups(worker) + group) * bins_per_line + bin % bins_per_line;
  }
  bool find_slots(const Exchange& exchange, Workers& workers);
  bool is_affordable(std::span<const SynapseStore> stores) const;

  const Share& share_;
  unsigned source_bits_ = 0;
  unsigned group_bits_ = 0;
  std::uint32_t bins_ = 0;
  std::vector<std::uint32_t> offsets_;     // by type, modulo 2^32
  std::vector<std::uint32_t> first_bins_;  // by type, and one more
  std::vector<Writer> writers_;
  std::vector<std::vector<Slots>> tables_;  // one, or one for each worker
};

}  // namespace spikemux::sim
