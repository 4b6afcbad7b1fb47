// Time, background tasks and chance, behind one seam so that tests can replace them with seeded ones.
//
// Protocol code blocks only in Scheduler, Signal, Disk, File and Transport::wait, and never holds a mutex
// across such a call. A simulation can then run every rank and task in turn on one thread.
#pragma once

#include <functional>
#include <memory>

#include "spikemux/types.hpp"

namespace spikemux {

/// Wakes one waiting task. A notification that nobody waits for is kept for the next wait.
class Signal {
 public:
  virtual ~Signal() = default;
  virtual void notify() = 0;
  /// False if `limit` passed first.
  virtual bool wait(Duration limit) = 0;
};

/// Destroying a task waits for it to end.
class Task {
 public:
  virtual ~Task() = default;
};

class Scheduler {
 public:
  virtual ~Scheduler() = default;
  virtual TimePoint now() = 0;
  virtual void sleep(Duration duration) = 0;
  /// `body` must not throw.
  virtual std::unique_ptr<Task> spawn(std::function<void()> body) = 0;
  virtual std::unique_ptr<Signal> make_signal() = 0;
  /// For ids that must differ between processes and starts. No result depends on it.
  virtual std::uint64_t random() = 0;
};

std::unique_ptr<Scheduler> make_system_scheduler();

}  // namespace spikemux
