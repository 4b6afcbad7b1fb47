// DIR/lock-probe: shows that a shared folder's locks do not reach other machines. There the first member on
// each machine would take itself for the only one, and clear away what the others have written.
#pragma once

#include <thread>

#include "launch/system/open_files.hpp"
#include "spikemux/scheduler.hpp"

namespace spikemux::launch {

/// For the member that FolderLock finds alone, until all others have entered. It keeps changing the file, so
/// whoever else is found alone can tell it from one that a crash left.
class LockProbe {
 public:
  /// Throws InputError if another process holds the folder's probe.
  explicit LockProbe(const Path& folder);
  ~LockProbe();

 private:
  Path path_;
  std::unique_ptr<Signal> end_ = make_system_scheduler()->make_signal();
  std::thread thread_;
};

}  // namespace spikemux::launch
