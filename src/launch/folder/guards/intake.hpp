// Brings the folders of machines that have left into one that stays. Nothing else reads another's folder.
#pragma once

#include <span>
#include <vector>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Gives `folder` the files of the `others` that it lacks, and their options if those have come further. It
/// leaves them as they are, and may be repeated. Throws InputError if one holds another run, or if `folder`
/// is in use. A file that cannot be read, and is needed, is a DiskError unless the user `accepts_lost_steps`.
void gather_folders(const Path& folder, std::span<const Path> others, bool accepts_lost_steps);

/// Those up to two levels inside `folder` that have saved or recorded a step of any run, but for a branch's
/// `origin` and what lies in that.
std::vector<Path> folders_with_steps_in(const Path& folder, const Path& origin);

}  // namespace spikemux::launch
