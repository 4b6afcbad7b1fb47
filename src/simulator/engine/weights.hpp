// The weights of a run's synapses, without building its network.
#pragma once

#include <functional>

#include "simulator/model/model.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {

using WeightVisitor = std::function<void(SourceId source, SourceId target, double weight, Step delay)>;

/// Visits the synapses of `type` by target, then by source. Weights that learn are those of the newest
/// checkpoint in `folder`, whose step is returned; for the others it returns 0.
Step read_weights(const Model& model, const Path& folder, SynapseType type, const WeightVisitor& visit);

}  // namespace spikemux::sim
