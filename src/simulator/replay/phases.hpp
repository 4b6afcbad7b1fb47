// A replay takes the spikes of one phase of the schedules at a time.
#pragma once

#include <memory>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// Consecutive parts of `spikes`, in each of which no parameter changes. That may be `spikes` itself.
std::vector<std::shared_ptr<const SpikeTrains>> cut_into_phases(const Model& model,
                                                                const SpikeTrains& spikes);

}  // namespace spikemux::sim
