// DIR/is-shared. A node that lacks a job's mount may be able to write below the mount point, and nothing that
// it sees there tells it so. The job script makes this mark only in a folder that two nodes see, or the user
// makes it, and the job's tasks enter no folder without it.
#pragma once

#include "spikemux/disk.hpp"

namespace spikemux::launch {

Path mark_of_shared_folder(const Path& folder);

/// Throws InputError if SPIKEMUX_SHARED_FOLDER is set, and this node does not see the mark.
void require_shared_folder(const Path& folder);

}  // namespace spikemux::launch
