#include "spikemux/workers.hpp"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <exception>
#include <numeric>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/spin.hpp"
#include "spikemux/core_set.hpp"
#include "spikemux/errors.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux {

constexpr std::chrono::milliseconds longest_spin(2);

void Gate::advance() {
  value_.fetch_add(1);
  if (sleepers_.load() > 0) syscall(SYS_futex, &value_, FUTEX_WAKE_PRIVATE, INT_MAX, nullptr, nullptr, 0);
}

void Gate::wait_while(std::uint32_t value) {
  if (spin_before_sleep(longest_spin, [&] { return this->value() != value; })) return;
  sleepers_.fetch_add(1);
  while (value_.load() == value) syscall(SYS_futex, &value_, FUTEX_WAIT_PRIVATE, value, nullptr, nullptr, 0);
  sleepers_.fetch_sub(1);
}

bool Gate::wait_while(std::uint32_t value, Duration patience) {
  if (spin_before_sleep(longest_spin, [&] { return this->value() != value; })) return true;
  const std::int64_t ns = std::chrono::nanoseconds(patience).count();
  const timespec timeout{.tv_sec = ns / std::nano::den, .tv_nsec = ns % std::nano::den};
  sleepers_.fetch_add(1);
  while (value_.load() == value) {
    if (syscall(SYS_futex, &value_, FUTEX_WAIT_PRIVATE, value, &timeout, nullptr, 0) != 0 &&
        errno == ETIMEDOUT)
      break;
  }
  sleepers_.fetch_sub(1);
  return this->value() != value;
}

void FirstFailure::note(std::exception_ptr error) {
  const std::lock_guard lock(mutex_);
  if (!first_) first_ = std::move(error);
  has_any_ = true;
}

std::exception_ptr FirstFailure::get() const {
  if (!has_any_) return nullptr;
  const std::lock_guard lock(mutex_);
  return first_;
}

void FirstFailure::clear() {
  if (!has_any_) return;
  const std::lock_guard lock(mutex_);
  first_ = nullptr;
  has_any_ = false;
}

void Barrier::arrive() {
  if (arrived_.fetch_add(1, std::memory_order_acq_rel) + 1 < size_) return;
  arrived_.store(0, std::memory_order_relaxed);
  gate_.advance();
}

void Barrier::arrive_and_wait() {
  const std::uint32_t round = gate_.value();
  arrive();
  gate_.wait_while(round);
}

namespace {

using WorkerFunction = std::function<void(Worker)>;

/// Keeps the first error.
template <class Work>
void attempt(std::exception_ptr& error, Work work) {
  try {
    work();
  } catch (...) {
    if (!error) error = std::current_exception();
  }
}

// Each worker tells of its end on a cache line of its own, so that none waits for another's write.
class ThreadPool final : public Workers {
 public:
  explicit ThreadPool(Worker size) : done_(size) {
    errors_.resize(size);
    busy_.reserve(size);
    const CoreSet cores = CoreSet::for_new_threads();
    try {
      for (Worker worker = 1; worker < size; ++worker) {
        threads_.emplace_back([this, worker, cores] {
          cores.bind_this_thread();
          serve(worker);
        });
      }
    } catch (const std::system_error& error) {
      start_.advance();  // without a job, so those that did start end
      throw Error(fmt::format("cannot start worker {} of {}: {}", threads_.size() + 1, size, error.what()));
    }
  }

  ~ThreadPool() override {
    job_ = nullptr;
    start_.advance();
  }

  Worker size() const override { return static_cast<Worker>(errors_.size()); }
  void run(const WorkerFunction& job) override { run_round(job, nullptr); }
  std::exception_ptr failure() const override { return failure_.get(); }
  bool is_in_job() const override { return is_in_job_.load(std::memory_order_relaxed); }
  void run_and_idle(const WorkerFunction& job, const Waits& waits) override { run_round(job, &waits); }

 private:
  void run_round(const WorkerFunction& job, const Waits* waits) {
    if (threads_.empty()) return job(0);
    if (is_in_job())
      throw UsageError("the workers are in a job already: make this call outside Workers::run");
    is_in_job_.store(true, std::memory_order_relaxed);
    // A write would take the line out of every worker's cache.
    if (job_ != &job) job_ = &job;
    if (waits_ != waits) waits_ = waits;
    const std::uint32_t round = start_.value();
    start_.advance();
    attempt(errors_[0], [&] { job(0); });
    if (errors_[0]) failure_.note(errors_[0]);
    await_others(round, errors_[0] ? nullptr : waits);
    failure_.clear();
    is_in_job_.store(false, std::memory_order_relaxed);

    std::exception_ptr first;
    for (std::exception_ptr& error : errors_) {
      if (error && !first) first = error;
      if (error) error = nullptr;
    }
    if (first) std::rethrow_exception(first);
  }

  void await_others(std::uint32_t round, const Waits* waits) {
    busy_.resize(size() - 1);
    std::iota(busy_.begin(), busy_.end(), 1);
    const auto all_done = [&] {
      for (const Worker worker : busy_) prefetch(&done_[worker]);
      std::erase_if(busy_, [&](Worker worker) {
        if (done_[worker].value() == round) return false;
        if (waits != nullptr && waits->on_done) attempt(errors_[0], [&] { waits->on_done(worker); });
        return true;
      });
      return busy_.empty();
    };
    attempt(errors_[0], [&] {
      while (waits != nullptr && waits->idle && !all_done() && waits->idle(0)) continue;
    });
    if (spin_before_sleep(longest_spin, all_done)) return;
    for (const Worker worker : busy_) done_[worker].wait_while(round);
  }

  void serve(Worker worker) {
    std::exception_ptr error;  // One from idling waits here for the end of the next job.
    for (std::uint32_t round = 0;; ++round) {
      start_.wait_while(round);
      if (job_ == nullptr) return;
      attempt(error, [&] { (*job_)(worker); });
      const Waits* waits = !error && waits_ != nullptr && waits_->idle ? waits_ : nullptr;
      if (error) failure_.note(error);
      if (error) errors_[worker] = std::exchange(error, nullptr);
      done_[worker].advance();
      attempt(error, [&] {
        while (waits != nullptr && start_.value() == round + 1 && waits->idle(worker)) continue;
      });
    }
  }

  Gate start_;
  std::vector<Gate> done_;  // by worker
  const WorkerFunction* job_ = nullptr;
  const Waits* waits_ = nullptr;
  std::vector<std::exception_ptr> errors_;
  FirstFailure failure_;
  alignas(64) std::vector<Worker> busy_;  // as far as worker 0 knows
  std::atomic<bool> is_in_job_ = false;
  std::vector<std::jthread> threads_;  // last, so that they end first
};

}  // namespace

std::unique_ptr<Workers> make_thread_pool(Worker size, const std::function<void(Worker)>& on_start) {
  if (size == 0) throw UsageError("a thread pool needs at least one worker");
  auto pool = std::make_unique<ThreadPool>(size);
  if (on_start) pool->run(on_start);
  return pool;
}

}  // namespace spikemux
