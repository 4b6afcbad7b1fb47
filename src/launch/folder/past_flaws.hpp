// The models that an earlier release simulated wrongly. Their stored runs may be read, but never go on.
#pragma once

#include <set>
#include <string>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// What one of `releases` got wrong in this model up to step `saved`, or in a run that it branched from.
/// Empty if nothing.
std::string past_flaw(const Model& model, const std::set<Release>& releases, Step saved);

/// Whether a run of this wiring may have met a flaw of the releases up to 0.4.0 under other synapse
/// parameters.
bool may_be_flawed_by_parameters(const Model& model);

}  // namespace spikemux::sim
