// Gives the synapses of a DrawnProjection to those who ask by target. It draws whole tiles, and filters them.
#pragma once

#include "simulator/wiring/batch_writer.hpp"
#include "simulator/wiring/by_source/tile_drawer.hpp"

namespace spikemux::sim {

/// Given `sources`, which ascend, it writes only theirs.
void write_by_target(const Model& model, const DrawnProjection& drawn, const TargetSlice& slice,
                     std::optional<std::span<const SourceId>> sources, Detail detail, TileDrawer& drawer,
                     BatchWriter& out);

}  // namespace spikemux::sim
