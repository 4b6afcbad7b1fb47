// The memory of one process among many. Unlike in measure(), all of them have connections, so senders and
// relays hold the tables of a real run.
#pragma once

#include "measure.hpp"

namespace spikemux::bench {

/// Rank 0's, after the workload's intervals. Only that rank has more than one worker.
ExchangeStats footprint(const Workload& workload, const Setting& setting);

}  // namespace spikemux::bench
