// What releases up to 0.10.0 made of a script, where that differs from NEST's result.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

/// Whether a script wrote the model, and its dopamine synapses follow the published rule.
bool lacks_nests_visits(const StoredText& text, const launch::Manifest& manifest);

/// Whether its script gave a multimeter a new section under the old name, as it does for another window.
bool changed_a_multimeter(const StoredText& text, const launch::Manifest& manifest);

}  // namespace spikemux::conversion
