// Whether one folder has all that a step needs.
#pragma once

#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::checkpoint {

/// It reads only the files' descriptions. Throws BrokenFile if a failed read may be why it does not.
inline bool holds_checkpoint(Disk& disk, const Path& folder, Step step) try {
  open_checkpoint(disk, folder, step);
  return true;
} catch (const InputError&) {
  return false;
}

}  // namespace spikemux::checkpoint
