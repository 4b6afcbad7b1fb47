// A run removes old checkpoints while they are read. An open file outlasts that on a local disk, but on NFS
// only for the machine that has removed it. So a reader gives each part a second name while it has it open.
#pragma once

#include "spikemux/disk.hpp"

namespace spikemux::cli {

/// The names are in `folder`/reading-NUMBER.tmp, which a child process removes however this one ends. Where
/// it may not write there, it is the system's disk. No other thread may be running.
std::unique_ptr<Disk> make_pinning_disk(const Path& folder);

}  // namespace spikemux::cli
