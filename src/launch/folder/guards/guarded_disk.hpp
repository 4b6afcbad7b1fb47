// A run reaches its files by their paths, which may come to name another run's while it goes on.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// The system's disk, which calls `check_folder` before it changes a name, and once for the parts of a save.
/// That must throw a DiskError if the change would not be in the run's own `folder`. It changes nothing
/// through a link inside that. `on_failed_creation` sees the error of a file or folder that cannot be made,
/// before the caller does.
/// The checks add their calls to `look_ups`.
std::unique_ptr<Disk> make_guarded_disk(Path folder, std::function<void()> check_folder,
                                        std::function<void(const DiskError&)> on_failed_creation = {},
                                        std::atomic<std::uint64_t>* look_ups = nullptr);

}  // namespace spikemux::launch
