// Applies the command line's values to a model file's document, before anything is checked.
#pragma once

#include <toml++/toml.h>

#include <map>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

/// For each kind of section, the first position at which the document's list is no longer its file's.
using ShiftedSections = std::map<std::string_view, std::size_t>;

/// A key of --restart picks its section as one of --set does, and is refused alike.
std::string restart_key_by_name(std::string_view key, toml::table& document, ShiftedSections shifted = {});

/// Each new value remembers its option, so that a later refusal names that and not a line.
void apply_overrides(const ModelOverrides& overrides, toml::table& document, ShiftedSections shifted = {});

}  // namespace spikemux::sim
