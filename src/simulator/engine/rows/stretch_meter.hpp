// Measures a store's stretches: the neighbours in a row that a spike sends to one queue.
#pragma once

#include <atomic>

#include "simulator/engine/rows/synapse_store.hpp"

namespace spikemux::sim {

/// A formula would have to know which tiles and delays each source reaches. A sample of rows tells it.
class StretchMeter {
 public:
  /// Workers may call it at the same time.
  void add(const SynapseStore& store, const InputGeometry& geometry, const Row& row);
  /// 0 without any row.
  double mean_length() const;

 private:
  std::atomic<std::uint64_t> synapses_ = 0;
  std::atomic<std::uint64_t> stretches_ = 0;
};

}  // namespace spikemux::sim
