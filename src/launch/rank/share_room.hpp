// Keeps shares within the disks' room. Neurons move whole, in shards, and differ in their learned weights. So
// a rank's weights can grow by more than its share, and only the very placement tells by how much.
#pragma once

#include <functional>

#include "launch/rank/shares.hpp"
#include "simulator/engine/engine.hpp"

namespace spikemux::launch {

using PlacementFor = std::function<Placement(const Shares&)>;

/// The `wanted` shares, or as much of the way to them from the `present` ones as gives no rank more than
/// `growth` times the weights of the fullest one in the `equal` placement.
Shares within_room(const sim::Model& model, const Placement& equal, double growth, const Shares& present,
                   Shares wanted, const PlacementFor& placement_for);

}  // namespace spikemux::launch
