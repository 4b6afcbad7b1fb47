// What was recorded before a branch's first step, from its own folder and from those of its origins.
#pragma once

#include "simulator/model/recordings.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Empty for a run that is no branch. Throws InputError if a file of `folder` that tells them is damaged.
std::vector<sim::Recording> past_recordings_of(const Path& folder);

}  // namespace spikemux::launch
