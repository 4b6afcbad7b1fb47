// Finds each delivery's cell, and adds it there or queues it.
#pragma once

#include "simulator/engine/input/pending_input.hpp"
#include "simulator/engine/rows/delivery_batch.hpp"

namespace spikemux::sim {

/// For synapses whose records hold just what their targets are to add. It opens each record once, in
/// registers.
void add_rows(PendingInput& input, Worker worker, const SynapseStore& store, std::span<const RowSpike> rows,
              std::uint32_t first_target, Step longest_delay);

/// Queues what is left of a tile's KeptRows.
void queue_kept_rows(PendingInput& input, Worker worker, std::uint32_t tile);

/// For any others. The batch's weights are what the targets are to add, and are overwritten.
void add_batch(PendingInput& input, Worker worker, DeliveryBatch& batch);

}  // namespace spikemux::sim
