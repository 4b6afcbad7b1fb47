// Tells a process that looks four times a second that it has stood still, as when paused or suspended.
#pragma once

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
  Duration looked_;
};

}  // namespace spikemux::launch
