// DIR/lock-probe: shows that a shared folder's locks do not reach other machines. There the first member on
// each machine would take itself for the only one, and clear away what the others have written.
#pragma once

#include <thread>

#include "launch/system/open_files.hpp"
#include "spikemux/scheduler.hpp"

namespace spikemux::launch {

/// The member that FolderLock finds alone holds a probe until all others have entered. The probe keeps
/// changing the file, so another member that is found alone can tell it from a file that a crash left.
class LockProbe {
 public:
  /// Throws InputError if another process holds the folder's probe.
  explicit LockProbe(const Path& folder);
  ~LockProbe();

 private:
  Descriptor folder_;  ///< Its name may come to mean another.
  std::unique_ptr<Signal> end_ = make_system_scheduler()->make_signal();
  std::thread thread_;
};

}  // namespace spikemux::launch
