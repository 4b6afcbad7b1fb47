// A projection's `gain`. Its factor is folded into the weights as the model is read.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// For a projection that has a rule: sets `weight` and `given` from `weight_before_gain` and `gain`.
void apply_gain(const Model& model, Projection& projection);

/// One of the model's projections with another gain. An edge file is read again for that.
Projection with_gain(const Model& model, Projection projection, const Gain& gain);

/// What a model says of a projection's weights, and a branch may change.
struct Weighting {
  Gain gain;
  std::optional<Rescaling> rescaling;
};

/// Whether a branch that begins after `step` has a rescaling for that step which its origin has not.
bool rescales(const Weighting& before, const Weighting& now, Step step);

/// The factors on learned weights that were saved after `step` under the first of these, and go on under the
/// last. Those between are of branches that made no step.
std::vector<Gain> learned_scalings(std::span<const Weighting> chain, Step step);

}  // namespace spikemux::sim
