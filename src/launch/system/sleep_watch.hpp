// Tells a process that it has stood still, as when paused or suspended. A thread of its own keeps the watch,
// so that a slow disk is no sleep.
#pragma once

#include <mutex>
#include <thread>

#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Unlike the steady clock, it counts a suspension.
Duration time_since_boot();

class SleepWatch {
 public:
  /// Keeps SIGCONT pending in this thread, and in those started later.
  SleepWatch();
  /// For how long since the last call; zero if it has not.
  Duration time_slept();

 private:
  void look();

  std::mutex mutex_;
  Duration looked_ = time_since_boot();
  Duration slept_{};
  std::jthread thread_;
};

}  // namespace spikemux::launch
