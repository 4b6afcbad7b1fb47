// What a branch's model file takes over from the origin: the values that --set and --seed gave there, and
// each stimulus's random numbers.
#pragma once

#include <toml++/toml.h>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

/// Inheriting comes before the branch's own overrides. A value that the file itself has changed since the
/// origin's stays. Returns whether the origin says which of its values came from --set, which one without
/// given.toml does not.
[[nodiscard]] bool inherit(const Inheritance& inheritance, toml::table& document);

/// For an origin that does not say it, and after the overrides: refuses any value that is not the origin's,
/// unless an option confirms it.
void refuse_unconfirmed(const Inheritance& inheritance, toml::table& document);

}  // namespace spikemux::sim
