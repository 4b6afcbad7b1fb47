// A saved step also needs run.json and the model's copy. Whoever moved or restored them need not have synced.
#pragma once

#include "launch/folder/files/manifest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Makes those files, their spares and their names durable. A recovery does that for the state and the
/// record.
void sync_terms(Disk& disk, const Path& folder, const Manifest& manifest);

}  // namespace spikemux::launch
