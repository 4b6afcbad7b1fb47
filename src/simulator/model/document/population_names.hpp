// A branch may rename its populations, so two documents can be compared only once they use the same names.
#pragma once

#include <toml++/toml.h>

#include <map>
#include <string>

namespace spikemux::sim {

/// By the old name.
using NewNames = std::map<std::string, std::string>;

/// Changes each `source` and `target`, but not the populations themselves.
void refer_by(const NewNames& names, toml::table& document);

/// Gives the origin's populations, and what refers to them, the names that they have in the branch.
void take_population_names(toml::table& origin, const toml::table& branch);

}  // namespace spikemux::sim
