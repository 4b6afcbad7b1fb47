// The digest of a model's wiring is a sum over its connections, so it is the same on every layout.
#pragma once

#include "simulator/wiring/wiring.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim {

/// For a batch with all details that was drawn for `targets`.
Digest digest_of(const ConnectionBatch& batch, std::span<const SourceId> targets);

}  // namespace spikemux::sim
