// Machines are replaced while they are away, and come back when their successors are down.
#pragma once

#include "simulation/generations/fleet.hpp"

namespace spikemux::simulation {

struct Succession {
  bool loses_steps = false;
  bool is_refused = false;  ///< By the witness, at any time.
};

/// The seed alone decides what the world and the user do. Throws if the history does not get that far.
Succession play_succession(std::uint64_t seed, bool has_witness, StackPool& stacks, Detail detail);

}  // namespace spikemux::simulation
