// Mends the copy of the model on a live script's own machine. Any other machine leaves the run to fetch its
// copy, but the script would end if its own did, so the ranks bring the files there.
#pragma once

#include "launch/folder/guards/disk_watch.hpp"
#include "launch/rank/job.hpp"

namespace spikemux::launch {

/// Collective, and no rank returns before the files are in place. One that no machine has intact stays as it
/// is. Does nothing unless a script drives the run on several machines.
void mend_scripts_model(Communicator& communicator, const Job& job, DiskWatch& disk_watch);

}  // namespace spikemux::launch
