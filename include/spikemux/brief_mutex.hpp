// A mutex that workers hold for about a microsecond.
#pragma once

#include "spikemux/workers.hpp"

namespace spikemux {

/// It spins before it sleeps. A std::mutex sleeps at once, and waking takes far longer than it was held.
class BriefMutex {
 public:
  void lock() {
    for (std::uint32_t unlocks = unlocked_.value(); is_locked_.exchange(true); unlocks = unlocked_.value())
      unlocked_.wait_while(unlocks);
  }
  void unlock() {
    is_locked_ = false;
    unlocked_.advance();
  }

 private:
  Gate unlocked_;
  std::atomic<bool> is_locked_ = false;
};

}  // namespace spikemux
