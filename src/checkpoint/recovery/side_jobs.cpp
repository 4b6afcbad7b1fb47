#include "checkpoint/recovery/side_jobs.hpp"

#include "checkpoint/epoch/failure.hpp"

namespace spikemux::checkpoint {

void SideJobs::spawn(std::function<void()> job) {
  ++running_;
  tasks_.push_back(context_.communicator.scheduler().spawn([this, job = std::move(job)] {
    run(job);
    --running_;
    notify();
  }));
}

void SideJobs::attempt(const std::function<void()>& job) {
  run([&] {
    rethrow_error();
    job();
  });
}

void SideJobs::run(const std::function<void()>& job) {
  std::exception_ptr error;
  try {
    return job();
  } catch (...) {
    error = std::current_exception();
  }
  error = unless_overtaken(context_, error);
  if (const std::lock_guard lock(mutex_); !first_error_) first_error_ = error;
  notify();
  spread_failure(context_.communicator, error);
}

void SideJobs::rethrow_error() {
  if (const std::lock_guard lock(mutex_); first_error_) std::rethrow_exception(first_error_);
}

void SideJobs::await(const std::function<bool()>& is_ready) {
  for (; !is_ready(); news_->wait(std::chrono::hours(1))) rethrow_error();
}

bool SideJobs::end_within(Duration limit) {
  Scheduler& scheduler = context_.communicator.scheduler();
  const TimePoint end = scheduler.now() + limit;
  for (TimePoint now; !have_ended() && (now = scheduler.now()) < end;) news_->wait(end - now);
  return have_ended();
}

}  // namespace spikemux::checkpoint
