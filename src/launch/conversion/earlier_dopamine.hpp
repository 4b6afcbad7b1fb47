// Release 0.9.0 settled all synapses that have a modulator whenever a script changed any synapse type.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

bool has_a_modulator(const StoredText& text);

/// Whether the run's script, in one pause after its first step, changed weights or parameters of some type
/// and left a type with a modulator alone.
bool settled_an_unchanged_type(const StoredText& text);

}  // namespace spikemux::conversion
