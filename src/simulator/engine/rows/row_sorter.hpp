// Sorts rows by tile and then by delay. What a spike brings one queue is then one stretch of its row.
#pragma once

#include <vector>

#include "simulator/engine/rows/synapse_store.hpp"

namespace spikemux::sim {

/// One worker's, for a store that has nothing by slot but its records.
class RowSorter {
 public:
  /// The mean length that stretches would have in rows of so many synapses.
  static double stretch_length(const RecordFormat& format, const InputGeometry& geometry, double row_length);

  RowSorter(SynapseStore& store, const InputGeometry& geometry);

  void sort(const Row& row);

 private:
  SynapseStore& store_;
  unsigned tile_bits_;
  std::vector<std::uint32_t> starts_;  // by tile and delay
  std::vector<std::uint32_t> keys_;
  std::vector<std::byte> copy_;
  std::vector<std::uint64_t> sorted_;
};

}  // namespace spikemux::sim
