// DIR/checkpoints and DIR/record may be links to other disks.
#pragma once

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Holds the path of a folder with such a link. A copy takes it along, and so knows its original.
Path home_file(const Path& folder);
void note_home(const Path& folder);

/// Throws InputError if a link leads nowhere, or to the files of the folder that this one is a copy of.
void check_linked_folders(const Path& folder);

}  // namespace spikemux::launch
