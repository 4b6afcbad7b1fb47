// A mutex that its holder cannot take again while another thread is waiting for it.
#pragma once

#include <atomic>
#include <mutex>

namespace spikemux::group {

/// With a plain one, a task that sends fragment after fragment keeps spike frames out for milliseconds.
class FairMutex {
 public:
  void lock() {
    if (waiting_.load(std::memory_order_relaxed) == 0 && mutex_.try_lock()) return;
    ++waiting_;
    const std::lock_guard next_in_line(turnstile_);
    mutex_.lock();
    --waiting_;
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
  std::mutex turnstile_;
  std::atomic<unsigned> waiting_ = 0;
};

}  // namespace spikemux::group
