// A run reaches its files by their paths, which may come to name another run's while it goes on.
#pragma once

#include <functional>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// The system's disk, which calls `check_folder` before every change of a name. That must throw a DiskError
/// if the change would not be in the run's own folder.
std::unique_ptr<Disk> make_guarded_disk(std::function<void()> check_folder);

}  // namespace spikemux::launch
