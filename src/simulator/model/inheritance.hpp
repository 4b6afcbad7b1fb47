// What a branch's model file takes over from the origin: the values that --set and --seed gave there, and
// each stimulus's random numbers.
#pragma once

#include <toml++/toml.h>

#include "simulator/model/model_file.hpp"

namespace spikemux::sim {

/// Inheriting comes before the branch's own overrides. A value that the file itself has changed since the
/// origin's stays.
void inherit(const Inheritance& inheritance, toml::table& document);

/// This check comes after the overrides. A run of release 0.3 or earlier does not say which of its values
/// came from --set, so this refuses any other value that no option confirms.
void refuse_unconfirmed(const Inheritance& inheritance, toml::table& document);

}  // namespace spikemux::sim
