// Which feeds a process's blocks give to its *pool*, whose rows hold targets in any of them.
//
// A short row costs a look-up and a cache line or two, however few synapses it has. In the pool, all blocks
// that hear a source share that cost. But each delivery is then queued for another worker.
#pragma once

#include "simulator/engine/layout/feeds.hpp"
#include "simulator/engine/layout/input_geometry.hpp"

namespace spikemux::sim {

/// Takes the feeds that are cheaper in the pool out of the lists of the process's blocks.
/// Returns the pool's feeds, by type and then by source.
std::vector<Feed> pool_feeds(const Model& model, const RowTypes& row_types,
                             const InputGeometry::Process& process, const InputGrid& grid,
                             const DeliveryLimits& limits, std::span<std::vector<Feed>> by_block);

}  // namespace spikemux::sim
