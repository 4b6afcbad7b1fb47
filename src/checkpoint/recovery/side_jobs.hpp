// The reading and copying that go on beside a recovery's replay, and then beside the first intervals.
#pragma once

#include <atomic>
#include <mutex>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/recovery/sending_pace.hpp"

namespace spikemux::checkpoint {

/// An error of one job ends the others, which may be waiting for peers. The first error counts.
class SideJobs {
 public:
  /// They `are_paced` if the run can do without their end for a while.
  SideJobs(const Context& context, bool are_paced) : context_(context), are_paced_(are_paced) {}

  /// Runs it in a task. What it uses must live until join().
  void spawn(std::function<void()> job);
  /// Runs it at once, unless a job has failed. Throws nothing.
  void attempt(const std::function<void()>& job);
  /// Waits for all tasks.
  void join() { tasks_.clear(); }

  /// From any task.
  void rethrow_error();
  /// Whether each task has ended, in whatever way.
  bool have_ended() const { return running_ == 0; }
  /// For the owner. Waits until `is_ready`, which a task follows with notify(), and throws a job's error.
  void await(const std::function<bool()>& is_ready);
  /// For the owner. False if a task is left after that time.
  bool end_within(Duration limit);
  void notify() { news_->notify(); }

  /// For the one task that sends. Null for full speed.
  SendingPace* pace() { return are_paced_ ? &pace_ : nullptr; }

 private:
  void run(const std::function<void()>& job);

  const Context& context_;
  const bool are_paced_;
  std::unique_ptr<Signal> news_ = context_.communicator.scheduler().make_signal();
  std::atomic<int> running_ = 0;
  SendingPace pace_{context_.communicator.scheduler()};
  std::mutex mutex_;
  std::exception_ptr first_error_;
  std::vector<std::unique_ptr<Task>> tasks_;
};

}  // namespace spikemux::checkpoint
