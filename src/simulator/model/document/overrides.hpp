// Applies the command line's values to a model file's document, before anything is checked.
#pragma once

#include <toml++/toml.h>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

/// Each new value remembers its option, so that a later refusal names that and not a line.
void apply_overrides(const ModelOverrides& overrides, toml::table& document);

}  // namespace spikemux::sim
