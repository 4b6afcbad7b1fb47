// The synapses of some rows as parallel arrays, so that vector instructions can work on them.
#pragma once

#include <span>
#include <vector>

#include "simulator/engine/rows/synapse_store.hpp"

namespace spikemux::sim {

struct DeliveryBatch {
  /// The arrays go on for so many elements past `size`, with any values.
  static constexpr std::size_t slack = 136;

  /// Fills `positions`, `delays`, `sent` and, unless they learn, `weights`. See InputGeometry::first_target.
  void unpack(const SynapseStore& store, std::span<const RowSpike> rows, std::uint32_t first_target);
  /// If it grows beyond any earlier size, the values are lost.
  void resize(std::size_t synapses);
  /// Removes the deliveries that have arrived by step `now`.
  void drop_arrived(Step now);

  std::size_t size = 0;
  // They begin with a cache line, since a vector across two lines takes three times as long.
  LargeArray<std::uint32_t> positions;
  LargeArray<Step> delays;
  LargeArray<Step> sent;  ///< The step of each synapse's spike.
  LargeArray<float> weights;
  std::vector<double> doubles;  ///< If not empty, these are the weights, and `weights` only their signs.
};

}  // namespace spikemux::sim
