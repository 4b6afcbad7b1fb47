// Rows that a spike has reached, and that are read only as their synapses fall due.
//
// A long static row is sorted by delay, so what arrives in an interval is one part of it. Read just before
// the update, that part goes straight into sums that are in the cache. A queue would take each delivery to
// memory and back.
#pragma once

#include <array>
#include <vector>

#include "simulator/engine/input/sum_block.hpp"
#include "simulator/engine/rows/synapse_store.hpp"

namespace spikemux::sim {

/// Those of one tile, type and range of delays.
struct KeptRows {
  /// What is left of a row.
  struct Rest {
    const std::byte* records;
    std::uint32_t count;
    Step sent;
    Step due;  ///< None arrives earlier.
  };

  /// Adds what arrives in `steps`, which lie in the window of `sums`. All that arrives earlier has been
  /// added.
  void add_due(const InputGeometry& geometry, const InputGrid& grid, Interval steps, SumBlock& sums);

  const SynapseStore* store;
  Interval delays;
  std::vector<Rest> rests = {};
  /// Which part of a rest was due lately, by the steps since its row's first could be. It steers prefetches.
  std::array<float, 128> parts_due = {};
};

}  // namespace spikemux::sim
