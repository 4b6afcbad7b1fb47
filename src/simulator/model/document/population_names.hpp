// A branch may rename its sections, so two documents can be compared only once they use the same names.
#pragma once

#include <toml++/toml.h>

#include <map>
#include <string>
#include <string_view>

namespace spikemux::sim {

/// By the old name.
using NewNames = std::map<std::string, std::string>;

/// Changes what refers to sections of that kind, such as each `source` and `target` for populations, but not
/// those sections' own names.
void refer_by(std::string_view kind, const NewNames& names, toml::table& document);

/// Gives the origin's populations, and what refers to them, the names that they have in the branch.
void take_population_names(toml::table& origin, const toml::table& branch);

}  // namespace spikemux::sim
