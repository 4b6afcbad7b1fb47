// Sorts rows that were built in place by tile and then by delay, as BinSorter does with those of a bin.
#pragma once

#include <vector>

#include "simulator/engine/rows/synapse_store.hpp"

namespace spikemux::sim {

/// One worker's, for a store that has nothing by slot but its records.
class RowSorter {
 public:
  RowSorter(SynapseStore& store, const InputGeometry& geometry, double shortest_stretch);

  /// Leaves a row as it is if it is too short for such stretches.
  void sort(const Row& row);

 private:
  template <class Record>
  void sort_records(const Row& row);

  SynapseStore& store_;
  unsigned tile_bits_;
  std::size_t keys_;  // pairs of a tile and a delay
  double shortest_row_;
  std::vector<std::uint32_t> next_;  // by key: the place of its next record
  std::vector<std::uint64_t> copies_;
};

}  // namespace spikemux::sim
