// Releases up to 0.10.0 sorted a synapse's weight events of one step by their weights.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

/// Whether a weight_recorder watches a sender that can fire twice in a step.
bool may_have_sorted_events(const StoredText& text, const launch::Manifest& manifest);

}  // namespace spikemux::conversion
