// Where a branch comes from: a run that begins with another run's saved state and record.
#pragma once

#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux {

struct Origin {
  Path folder;  ///< The other run's, on this machine. It is only read, and may be missing on some machines.
  Step step = 0;
  Digest model = 0;  ///< As that run's files have it.
  friend bool operator==(const Origin&, const Origin&) = default;
};

/// The last saved step of the run in `folder`. Throws InputError if the folder has no intact file of it.
Origin origin_in(Disk& disk, const Path& folder);

}  // namespace spikemux
