// The second step of SourceBins: sorts a filled bin into its rows, and gives the records their targets.
#pragma once

#include <vector>

#include "simulator/engine/rows/source_bins.hpp"

namespace spikemux::sim {

/// One worker's. The synapses of a row keep their order.
class BinSorter {
 public:
  BinSorter(const SourceBins& bins, const Share& share, const InputGeometry& geometry, Worker worker);

  /// `rows` are all of one bin.
  void sort(SynapseType type, SynapseStore& store, std::span<const Row> rows);

 private:
  /// Copies the bin's part of an array with elements of so many bytes.
  const std::byte* copy_out(const SourceBins::Slots& slots, const void* array, std::size_t bytes);
  template <std::size_t bytes>
  void move_records(std::uint32_t bin, std::byte* records);
  /// Moves another array's elements as the records were moved.
  template <class T>
  void follow_records(const SourceBins::Slots& slots, T* array);

  const SourceBins& bins_;
  const Share& share_;
  const InputGeometry& geometry_;
  Worker worker_;
  std::vector<Slot> next_slots_;  // by source within the bin
  std::vector<Slot> moved_to_;    // by place in the bin; empty if there is no other array
  LargeArray<std::byte> copy_;
};

}  // namespace spikemux::sim
