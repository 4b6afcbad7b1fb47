// The *range* of a projection's learned weights: the magnitude for which the sums make room.
//
// The initial weights tell little of it. Learning may reach Wmax, a script may set any weight, and a branch
// may multiply them or lower Wmax afterwards. So a model carries the range of its past along. No result and
// no digest depends on it.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// What the type's learning can reach: its largest Wmax, or else its normalization's goal. 0 if it has
/// neither, or is frozen.
double learned_range(const SynapseTypeSpec& type);
/// With the past, but without the initial weights. 0 for a projection that does not learn.
double learned_range(const Model& model, const Projection& projection);
/// For a weight that a script sets. It leaves room to grow, so that rising values need few builds.
double range_of_set_weight(double magnitude);

/// With room for any weight that learning or a script may give. Its sums are slower.
Model with_widest_sums(Model model);
/// Whether with_widest_sums() would change the model.
bool can_widen_sums(const Model& model);

/// Before a synapse type changes: makes the present ranges those of the past.
void keep_learned_ranges(Model& model);
/// Notes that weights of the type are set, up to that magnitude. Returns whether that changes the grid.
bool make_room_for(SynapseType type, double magnitude, Model& model);
/// Gives a branch the ranges of its `origin`, times the factors on its learned weights.
void inherit_learned_ranges(Model& branch);

}  // namespace spikemux::sim
