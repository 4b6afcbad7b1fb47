// Sorts rows by delay, so that what arrives in any span of steps is one piece of a row.
#pragma once

#include "simulator/engine/synapse_store.hpp"

namespace spikemux::sim {

/// One worker's, for one store whose addresses name no owner.
class RowSorter {
 public:
  RowSorter(SynapseStore& store, const InputGeometry& geometry);

  void sort(const Row& row);
  /// Adds the synapses of a sample of the sorted rows, by delay.
  void add_sample(std::span<std::uint64_t> synapses) const;

 private:
  /// Fills `places_` with the position in the sorted row for each of the first `keys_`.
  void find_places(std::uint32_t count);

  SynapseStore& store_;
  unsigned index_bits_;
  Step shortest_;  // keys count from this delay
  std::size_t rows_ = 0;
  std::vector<std::uint64_t> sample_;  // by key
  std::vector<std::uint32_t> starts_;  // by key
  std::vector<std::uint32_t> keys_;
  std::vector<std::uint32_t> places_;
  Bytes records_;
};

}  // namespace spikemux::sim
