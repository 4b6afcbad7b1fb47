// Keeps the trains of Poisson twins in a branch.
//
// A train depends on the delay of the twin that sends first. A branch may remove or change that one, or put
// another before it. Its model then stores the origin's first twins, as [[first_twin]], and passes them on to
// its own branches. See journal/first-twins.md.
#pragma once

#include <toml++/toml.h>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Gives the branch's document the origin's [[first_twin]], and more of them if a train would shift. Throws
/// InputError if the document has another.
void keep_twins_trains(const toml::table& origin, Quirks quirks, toml::table& branch);

/// Whether a stored branch that began after `step` has shifted a train that was not over by then.
bool has_shifted_train(const toml::table& origin, Quirks quirks, const toml::table& branch, Step step);

}  // namespace spikemux::sim
