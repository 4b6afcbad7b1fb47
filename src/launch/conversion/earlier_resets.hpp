// Releases up to 0.11.0 reset an aeif neuron without a Delta_T only at the end of a step.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

bool was_reset_late(const StoredText& text, const launch::Manifest& manifest);

}  // namespace spikemux::conversion
