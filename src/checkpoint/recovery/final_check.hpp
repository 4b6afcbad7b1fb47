// A finished run has no later recovery that would find its lost files in time.
#pragma once

#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

/// Collective. Reads all files of those states. One process throws Damage if a recovery would mend any.
void verify_states(const Context& context, std::span<const NeededState> states);

}  // namespace spikemux::checkpoint
