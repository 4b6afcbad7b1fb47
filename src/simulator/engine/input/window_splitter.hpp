// Queues the deliveries to one tile a vector at a time.
#pragma once

#include "simulator/engine/input/pending_input.hpp"
#include "simulator/engine/rows/delivery_batch.hpp"

namespace spikemux::sim {

/// With only a few queues, each single append would wait for the last one to its queue. So this halves the
/// batch by arrival until each part has one window. It does nothing and returns false if the batch has
/// several tiles or too many windows.
bool queue_by_window(PendingInput& input, Worker worker, const DeliveryBatch& batch);

}  // namespace spikemux::sim
