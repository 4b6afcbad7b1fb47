// Compares two records' samples by what they measure, however the recorders group and name them.
#pragma once

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

/// Describes the first sample up to `last_step` that both records have, with different bits, or that only
/// one has any.
std::optional<std::string> differing_sample(const Selection& a, const Selection& b, Step last_step);

}  // namespace spikemux::sim
