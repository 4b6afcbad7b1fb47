// Tells a process that looks several times a second that it has stood still, as when paused or suspended.
#pragma once

#include <ctime>
#include <utility>

#include "spikemux/types.hpp"

namespace spikemux::launch {

class SleepWatch {
 public:
  /// Since the last call.
  bool has_slept() {
    const Duration before = std::exchange(looked_, time_since_boot());
    return looked_ - before > std::chrono::seconds(1);
  }

 private:
  /// Unlike the steady clock, it counts a suspension.
  static Duration time_since_boot() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  Duration looked_ = time_since_boot();
};

}  // namespace spikemux::launch
