// Waits for sockets and rings at once, on any thread, while another may be sending or polling.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "transport/link.hpp"

namespace spikemux {

class Waiter {
 public:
  Waiter(Poller& poller, bool shared_memory);

  /// The memory of this process's SleepFlag. No descriptor where memory cannot be shared.
  const Descriptor& sleep_flag() const { return flag_memory_; }

  /// For the thread that polls.
  void watch(SharedLink& link);
  void forget(const SharedLink& link);
  std::span<SharedLink* const> shared_links() const { return links_; }
  /// Call it when the polling thread has read a doorbell's byte, which the sleeping thread may then never
  /// see.
  void pass_on_doorbell();

  /// Spins for `spin` at most, looking at the sockets too if `busy_sockets`, and then sleeps.
  void wait(Duration limit, Duration spin, bool busy_sockets);
  void wake();

 private:
  bool has_news();
  void sleep(Duration limit);
  void set_asleep(bool asleep);

  Poller& poller_;
  Descriptor flag_memory_;
  SleepFlag flag_;
  std::mutex links_mutex_;
  std::vector<SharedLink*> links_;
  std::atomic<bool> asleep_ = false;
  std::atomic<bool> woken_ = false;
};

}  // namespace spikemux
