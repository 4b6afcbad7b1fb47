// A branch may rename its populations, so two documents can be compared only once they use the same names.
#pragma once

#include <toml++/toml.h>

namespace spikemux::sim {

/// Gives the origin's populations, and what refers to them, the names that they have in the branch.
void take_population_names(toml::table& origin, const toml::table& branch);

}  // namespace spikemux::sim
