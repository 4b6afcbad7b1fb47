// The threads of one process. The library starts none for computing: the application lends its own.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>

#include "spikemux/types.hpp"

namespace spikemux {

class Workers {
 public:
  virtual ~Workers() = default;
  virtual Worker size() const = 0;
  /// Calls `job` on all workers at the same time, and returns when all have. Worker 0 is the caller.
  /// Rethrows the exception of the lowest worker that threw one. A job cannot run another.
  virtual void run(const std::function<void(Worker)>& job) = 0;
  /// An exception that has left the running job on some worker, if any. Workers that wait for each other in
  /// the library ask for it, and throw it too.
  virtual std::exception_ptr failure() const { return nullptr; }
  /// Whether a job is running whose exceptions failure() tells. A worker that others wait for is then only
  /// slow, and has until the progress timeout. Otherwise it may be gone, and has only
  /// CommunicatorOptions::timeout.
  virtual bool is_in_job() const { return false; }

  /// What workers may do in place of waiting. Only speed may depend on either, and either may be empty.
  struct Waits {
    /// A worker that is done calls it until it returns false or the next run begins. So it may still be
    /// running after run() has returned: run another job before you change or destroy what it uses. It should
    /// take under a microsecond. What it throws is rethrown by this run or the next.
    std::function<bool(Worker)> idle;
    /// Called on worker 0 for each other worker that it sees done, say to prefetch that one's results.
    std::function<void(Worker)> on_done;
  };
  virtual void run_and_idle(const std::function<void(Worker)>& job, const Waits& /*waits*/) { run(job); }
};

/// For Workers::failure(). Any thread may call it.
class FirstFailure {
 public:
  void note(std::exception_ptr error);
  std::exception_ptr get() const;
  void clear();

 private:
  std::atomic<bool> has_any_ = false;
  mutable std::mutex mutex_;
  std::exception_ptr first_;
};

/// Workers for an application without threads of its own. `on_start` runs once on each, say to bind it to a
/// core.
std::unique_ptr<Workers> make_thread_pool(Worker size, const std::function<void(Worker)>& on_start = {});

/// A counter that threads can wait on. They spin briefly, since most waits last microseconds, then sleep.
class alignas(64) Gate {
 public:
  std::uint32_t value() const { return value_.load(std::memory_order_acquire); }
  void advance();
  void wait_while(std::uint32_t value);
  /// False if the value is still the same after a sleep of about `patience`.
  bool wait_while(std::uint32_t value, Duration patience);

 private:
  std::atomic<std::uint32_t> value_{0};
  std::atomic<std::uint32_t> sleepers_{0};
};

class Barrier {
 public:
  explicit Barrier(Worker size) : size_(size) {}
  void arrive();
  void arrive_and_wait();
  /// Opens whenever all have arrived.
  Gate& gate() { return gate_; }

 private:
  Gate gate_;
  alignas(64) std::atomic<Worker> arrived_{0};
  Worker size_;
};

}  // namespace spikemux
