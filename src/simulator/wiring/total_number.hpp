// Shares out a fixed_total_number projection's connections among its targets.
//
// The targets are halved again and again, and a random count decides how many connections go to either side.
// So the sum is exact, and whoever asks about some targets draws only the splits on the way to them.
#pragma once

#include <span>

#include "simulator/model/model.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

/// `targets` ascend and are among the projection's.
void draw_indegrees(const Projection& projection, const RandomKey& key, std::span<const SourceId> targets,
                    std::span<std::uint64_t> indegrees);

}  // namespace spikemux::sim
