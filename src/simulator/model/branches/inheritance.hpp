// What a branch's model file takes over from the origin: the values that --set and --seed gave there, and
// each stimulus's random numbers.
#pragma once

#include <toml++/toml.h>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

/// For overrides that have an inheritance. A value that the user has edited in the file stays, and the
/// branch's own overrides go on top. Returns a line for each value in which the origin overrules the file.
/// Throws InputError where it cannot tell an edit from an old value, unless an override settles that.
std::vector<std::string> inherit_and_override(const std::filesystem::path& file,
                                              const ModelOverrides& overrides, toml::table& document);

}  // namespace spikemux::sim
