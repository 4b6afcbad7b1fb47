// Keeps empty disks from taking the places of a majority while the run waits; see agreement/rivals.hpp.
//
// No launcher sees all that join a running command, but the ranks do, since an epoch needs all of them.
#pragma once

#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// What a machine brings to an epoch.
struct Arrival {
  bool knows_run = false;     ///< Its folder has a mark, or its ranks have simulated.
  bool is_successor = false;  ///< It does not, and has joined after the command's folders were judged.
  bool leads_folder = false;  ///< No earlier machine shares its folder.
};

/// Collective. Throws Fault if the machines that the successors replace may have evicted the rest.
void stop_beside_rivals(Communicator& communicator, const Arrival& own);

}  // namespace spikemux::launch
