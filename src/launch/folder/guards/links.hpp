// A run's folder is one unit. It may itself be a link, but nothing is written or removed through a link or a
// mount inside it: what lies behind one may be another run's, as in a copy that has kept the link.
#pragma once

#include "base/reading.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// A path no longer leads into this process's folder. Any other DiskError leaves that open.
struct Misplaced : DiskError {
  using DiskError::DiskError;
};

/// Before a command changes the folder. Throws InputError, with the command that mends it, if one of the
/// run's files or folders is a link.
void refuse_links(const Path& folder);

/// While a command works. Throws Misplaced if `path`, or a folder between it and the run's, has become one.
void require_no_link(const Path& folder, const Path& path);
/// Whether one call shows that this would pass. False also before Linux 5.6.
bool is_plainly_inside(const Descriptor& folder, const Path& relative);

/// For readers, which follow links. Throws InputError if it is a link that leads nowhere.
void require_target(const Path& link);

}  // namespace spikemux::launch
