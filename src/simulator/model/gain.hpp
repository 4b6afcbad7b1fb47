// A projection's `gain`. It is folded into the weights as the model is read, so nothing else knows of it.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// For a projection that has a rule: sets `weight` and `given` from `weight_before_gain` and `gain`.
void apply_gain(const Model& model, Projection& projection);

/// One of the model's projections with another gain. An edge file is read again for that.
Projection with_gain(const Model& model, Projection projection, Gain gain);

/// What a branch that begins after `step` does to a projection's learned weights. Empty if it keeps them.
std::optional<Gain> learned_scaling(const Projection& before, const Projection& now, Step step);

}  // namespace spikemux::sim
