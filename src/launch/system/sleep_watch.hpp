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
  void look();
  /// Before any look so far.
  bool has_slept() const { return has_slept_; }

 private:
  Duration looked_;
  bool has_slept_ = false;
};

}  // namespace spikemux::launch
