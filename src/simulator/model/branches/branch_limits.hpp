// The changes that a branch refuses although they keep the wiring: those that can have no effect, and those
// that the saved state does not fit.
#pragma once

#include "simulator/model/branches/changes.hpp"

namespace spikemux::sim {

/// Whether a synapse type that is in use has a Wmax of the other sign than in the origin. Only initial
/// weights of 0 let such a model be read.
bool reverses_weights(const Model& origin, const Model& branch, std::size_t type);

/// For a new run that begins at step 0, even as a branch. Throws InputError if it has a `rescale`.
void check_first_weights(const Model& model);

/// Throws an InputError that names the first such change. The branch begins after `step`, which is above 0.
void check_changes(const Model& origin, const Model& branch, Step step, std::span<const Change> changes,
                   bool allows_no_effect);

}  // namespace spikemux::sim
