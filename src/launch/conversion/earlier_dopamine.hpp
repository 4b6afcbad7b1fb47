// Release 0.9.0 settled all synapses that have a modulator whenever a script changed any synapse type.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

bool has_a_modulator(const StoredText& text);

/// Whether the run has a modulator, and its script changed weights or parameters of any type after its first
/// step.
bool settled_a_modulator(const StoredText& text);

}  // namespace spikemux::conversion
