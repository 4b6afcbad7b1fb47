// Shows a job whose ranks wait for MPI to start. They have no numbers yet, and so cannot enter the folder.
// The sign is a lock on run.json, so it changes no file and ends with its process.
#pragma once

#include <future>

#include "base/descriptor.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// The sign lasts as long as the result. Another thread gives it, since the disk may hang, and nothing waits
/// for that thread. A folder that holds no run gets no sign.
std::future<Descriptor> show_waiting_job(const Path& folder);

bool has_waiting_job(const Path& folder);

}  // namespace spikemux::launch
