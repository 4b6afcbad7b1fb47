// Chooses how a process delivers: where the sums lie, and which rows are read piece by piece.
// No choice changes a bit of the result.
#pragma once

#include "simulator/engine/engine.hpp"
#include "simulator/engine/record_format.hpp"
#include "simulator/engine/sum_ring.hpp"

namespace spikemux::sim {

/// What one process holds of a row type.
struct TypeSize {
  double synapses = 0;
  double rows = 0;
};

struct DeliveryPlan {
  /// `waits` says that an exchange crosses a network, and so takes long enough to be filled with work. Both
  /// spans are by row type.
  DeliveryPlan(const Model& model, const InputGrid& grid, const InputGeometry& geometry, bool waits,
               Worker workers, std::span<const TypeBounds> bounds, std::span<const TypeSize> sizes,
               const DeliveryLimits& limits);

  RingShape ring;
  /// A new spike's rows are read as far as so many steps ahead, where they are read by pieces.
  Step first_piece_steps = 0;
  std::vector<bool> by_pieces;  ///< By row type.
  std::size_t most_later_rows = 0;
  double shortest_piece = 0;
};

}  // namespace spikemux::sim
