// The second step of SourceBins: sorts a filled bin into its rows, and gives the records their targets.
//
// The bin is copied out, tile by tile, and written back by source. If each tile's copy is ordered by delay,
// then what a spike brings one queue comes out as one *stretch* of its row.
#pragma once

#include <vector>

#include "simulator/engine/rows/source_bins.hpp"

namespace spikemux::sim {

/// One worker's.
class BinSorter {
 public:
  BinSorter(const SourceBins& bins, const Share& share, const InputGeometry& geometry, Worker worker);

  /// `rows` are all of one bin. Their synapses keep their order, unless they are sorted `by_delay`.
  void sort(SynapseType type, SynapseStore& store, std::span<const Row> rows, bool by_delay);

 private:
  template <std::size_t bytes>
  void move_records(SynapseStore& store);
  /// Copies the writer's groups from `first` to before `end`, which begin at `place` in the bin.
  template <std::size_t bytes>
  void copy_tile(const SynapseStore& store, Worker writer, std::uint32_t first, std::uint32_t end,
                 std::uint32_t place);
  template <std::size_t bytes>
  void write_back(SynapseStore& store);
  /// Moves another array's elements as the records were moved.
  template <class Array>
  void follow_records(Array array);

  const SourceBins& bins_;
  const Share& share_;
  const InputGeometry& geometry_;
  Worker worker_;
  std::uint32_t bin_ = 0;
  bool by_delay_ = false;
  SourceBins::Slots slots_;
  LargeArray<std::byte> copy_;
  std::vector<std::uint32_t> next_copies_;  // by delay
  std::vector<Slot> next_slots_;            // by source within the bin
  std::vector<Slot> moved_to_;              // by place in the bin; empty if there is no other array
};

}  // namespace spikemux::sim
