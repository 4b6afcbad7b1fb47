// Machines are replaced while they are away, and come back when their successors are down.
#pragma once

#include "simulation/generations/fleet.hpp"

namespace spikemux::simulation {

struct Succession {
  int bug = 0;  ///< The one that a loss in this history would be, or 0 if none is known.
  bool loses_steps = false;
  bool needs_word = false;  ///< An option or a new secret, to take the successors in.
  Duration unreported{};    ///< From then to the first report, or to the power loss if that came first.
};

/// The seed alone decides what the world and the user do. Throws if the history does not get that far.
Succession play_succession(std::uint64_t seed, Way way, StackPool& stacks, Detail detail);

}  // namespace spikemux::simulation
