// A run removes old checkpoints while they are read. A file that stays open keeps its room on a local disk,
// and on NFS it can no longer be read. So a reader copies what it needs before it is slow.
#pragma once

#include "spikemux/disk.hpp"

namespace spikemux::cli {

class CopyingDisk : public Disk {
 public:
  /// Moves the open files' reads to files without a name in $TMPDIR, and closes the originals. If that folder
  /// lacks the room, it says so, and they stay open. Throws DiskError if one is taken away meanwhile. No
  /// other thread may be reading.
  virtual void copy_open_files() = 0;
};

std::unique_ptr<CopyingDisk> make_copying_disk();

}  // namespace spikemux::cli
