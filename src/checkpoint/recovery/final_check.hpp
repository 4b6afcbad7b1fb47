// A finished run has no later recovery that would find its lost files in time.
#pragma once

#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

/// Collective. Reads all files of those states. One process throws Damage if a recovery would mend any.
/// `close_links` need their two files, but not apart.
void verify_states(const Context& context, std::span<const NeededState> states,
                   std::span<const Link> close_links);

}  // namespace spikemux::checkpoint
