// Releases 0.8.0 to 0.10.0 cut a stored count of spikes to the limit of the weights' sums as they loaded it.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

/// Whether that limit is low enough for the run's counts. Nothing shows whether it was ever resumed.
bool may_have_cut_counts(const StoredText& text, const launch::Manifest& manifest);

}  // namespace spikemux::conversion
