// Release 0.7.0 drew biased values from some nested redraws. A run that began with those keeps them.
#pragma once

#include "launch/folder/files/manifest.hpp"

namespace spikemux::conversion {

inline constexpr const char* doubt_about_redraws = "0.7.0 drew biased values from a redraw inside a redraw";

/// Whether the run's digest is that of the biased draws. `copy` is the folder of its model.
bool has_biased_redraws(const Path& copy, const launch::Manifest& manifest);

/// The text of a model or of a script's edit, with `biased_redraw` for each redraw that holds another.
std::string with_biased_redraws(std::string_view text);

}  // namespace spikemux::conversion
