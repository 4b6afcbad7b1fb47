#include "spikemux/workers.hpp"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <exception>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/spin.hpp"
#include "spikemux/errors.hpp"

namespace spikemux {

void Gate::advance() {
  value_.fetch_add(1);
  if (sleepers_.load() > 0) syscall(SYS_futex, &value_, FUTEX_WAKE_PRIVATE, INT_MAX, nullptr, nullptr, 0);
}

void Gate::wait_while(std::uint32_t value) {
  if (spin_until(std::chrono::milliseconds(2), [&] { return this->value() != value; })) return;
  sleepers_.fetch_add(1);
  while (value_.load() == value) syscall(SYS_futex, &value_, FUTEX_WAIT_PRIVATE, value, nullptr, nullptr, 0);
  sleepers_.fetch_sub(1);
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

class ThreadPool final : public Workers {
 public:
  explicit ThreadPool(Worker size) : done_(size) {
    errors_.resize(size);
    try {
      for (Worker worker = 1; worker < size; ++worker)
        threads_.emplace_back([this, worker] { serve(worker); });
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

  void run(const std::function<void(Worker)>& job) override {
    if (threads_.empty()) return job(0);
    if (job_ != &job) job_ = &job;  // a write would take the line out of every worker's cache
    start_.advance();
    work(0);
    done_.arrive_and_wait();
    std::exception_ptr first;
    for (std::exception_ptr& error : errors_) {
      if (error && !first) first = error;
      if (error) error = nullptr;
    }
    if (first) std::rethrow_exception(first);
  }

 private:
  void serve(Worker worker) {
    for (std::uint32_t round = 0;; ++round) {
      start_.wait_while(round);
      if (job_ == nullptr) return;
      work(worker);
      done_.arrive();
    }
  }

  void work(Worker worker) {
    try {
      (*job_)(worker);
    } catch (...) {
      errors_[worker] = std::current_exception();
    }
  }

  Gate start_;
  Barrier done_;
  alignas(64) const std::function<void(Worker)>* job_ = nullptr;
  std::vector<std::exception_ptr> errors_;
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
