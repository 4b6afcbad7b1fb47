// Reads a projection's mask.
#pragma once

#include "simulator/model/values/fields.hpp"
#include "simulator/space/mask.hpp"

namespace spikemux::sim {

/// It is laid on `layer`, and must be no wider than that if its edges wrap, unless it `may_be_oversized`.
Mask read_mask(const Table& table, const Layer& layer, bool may_be_oversized);

}  // namespace spikemux::sim
