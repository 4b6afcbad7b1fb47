// The synapses of some rows as parallel arrays, so that vector instructions can work on them.
#pragma once

#include <span>
#include <vector>

#include "simulator/engine/input_geometry.hpp"
#include "simulator/engine/synapse_store.hpp"

namespace spikemux::sim {

struct DeliveryBatch {
  /// The arrays go on for so many elements past `size`, with any values.
  static constexpr std::size_t slack = 64;

  /// Fills `addresses`, `sent` and, unless they learn, `weights`.
  void unpack(const SynapseStore& store, std::span<const RowSpike> rows, const InputGeometry& geometry);
  /// Fills `cells` and `blocks` from those. A weight's sign picks the cell.
  void locate(const InputGeometry& geometry);

  std::size_t size = 0;
  std::vector<std::uint32_t> addresses;
  std::vector<float> weights;
  std::vector<Step> sent;  ///< Where in the ring's turn the spike would arrive over the shortest delay.
  std::vector<Cell> cells;
  std::vector<std::uint32_t> blocks;
};

}  // namespace spikemux::sim
