// The weights of a run's synapses, without building its network.
#pragma once

#include <functional>

#include "simulator/model/model.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::sim {

using WeightVisitor =
    std::function<void(SourceId source, SourceId target, Receptor receptor, double weight, Step delay)>;

/// Whether the type's weights can have changed since the start.
bool needs_checkpoint(const Model& model, SynapseType type);

/// Visits the synapses of `type` by target, then by source. Weights that need a checkpoint are those of the
/// newest in `folder`, whose step is returned; for the others it returns 0. `check` sees that checkpoint
/// first.
Step read_weights(const Model& model, Disk& disk, const Path& folder, SynapseType type,
                  const WeightVisitor& visit, const std::function<void(const StoredCheckpoint&)>& check = {});

}  // namespace spikemux::sim
