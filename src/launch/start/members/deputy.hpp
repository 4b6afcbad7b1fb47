// Stands in for a main thread that is busy or blocked where neither a Startup nor a Monitor looks after the
// process: from a command's first line until it meets the other members, and in MPI's own calls.
#pragma once

#include <mutex>
#include <thread>

#include "launch/status/outcome.hpp"
#include "spikemux/scheduler.hpp"

namespace spikemux::launch {

/// Its thread must end before a fork. It takes no signal, so one that comes just before its end is left for
/// whoever can stop in order.
class Deputy {
 public:
  struct Duties {
    std::string when;  ///< For the message of a stop.
    /// From a signal to the end of the process.
    Duration patience = std::chrono::milliseconds(1500);
    /// Called ten times a second. What it throws ends the process.
    std::function<void()> look = {};
    std::function<void(const Outcome&)> end_now;
  };

  explicit Deputy(Duties duties);
  ~Deputy() { end_->notify(); }

  /// From now on, nobody else may publish `status`.
  void keep_fresh(StatusFile& status);
  void show(State state, std::vector<Rank> waiting_for);

 private:
  void turn();

  Duties duties_;
  std::optional<TimePoint> signalled_at_;
  std::mutex mutex_;
  StatusFile* status_ = nullptr;
  std::unique_ptr<Signal> end_ = make_system_scheduler()->make_signal();
  std::jthread thread_;
};

}  // namespace spikemux::launch
