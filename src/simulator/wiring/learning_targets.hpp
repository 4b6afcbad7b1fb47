// As in NEST, a neuron keeps its spikes from the first Connect of a learning synapse onto it, whether or not
// that synapse acts yet, and also after its Disconnect.
#pragma once

#include <span>
#include <vector>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

enum class LearningProjections { all, with_absent_synapses };

/// Beside some ascending neurons: whether one of those projections has, had or will have a synapse onto it.
/// Empty if there is no such projection.
std::vector<bool> learning_targets(const Model& model, std::span<const SourceId> neurons,
                                   LearningProjections which);

}  // namespace spikemux::sim
