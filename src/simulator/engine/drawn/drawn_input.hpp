// The two ways from drawn synapses into the pending input. Both round the weights to the grid.
#pragma once

#include "simulator/engine/input/pending_input.hpp"
#include "simulator/engine/rows/delivery_batch.hpp"
#include "simulator/wiring/by_source/candidates.hpp"

namespace spikemux::sim {

/// `first_position` is where the tile's first target would be. Meanwhile it asks for the memory `ahead`.
void add_to_ring(const PendingInput& input, SumBlock& ring, const Candidates& drawn,
                 std::uint32_t first_position, Step shortest_delay, ByteView ahead);

/// Leaves out the candidates without a target.
void list_deliveries(const PendingInput& input, const Candidates& drawn, std::uint32_t first_position,
                     Step shortest_delay, DeliveryBatch& batch);

}  // namespace spikemux::sim
