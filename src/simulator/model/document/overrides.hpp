// Applies the command line's values to a model file's document, before anything is checked.
#pragma once

#include <toml++/toml.h>

#include <set>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

/// The keys that options have given, with each section's position in place of its name. The parts of a gain
/// count as keys of the projection.
using AssignedKeys = std::set<std::string>;

/// A key of --restart picks its section as one of --set does, and is refused alike.
std::string restart_key_by_name(std::string_view key, toml::table& document);

/// Each new value remembers its option, so that a later refusal names that and not a line.
AssignedKeys apply_overrides(const ModelOverrides& overrides, toml::table& document);

}  // namespace spikemux::sim
