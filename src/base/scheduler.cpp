#include "spikemux/scheduler.hpp"

#include <condition_variable>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include "spikemux/core_set.hpp"

namespace spikemux {
namespace {

class SystemSignal final : public Signal {
 public:
  void notify() override {
    const std::lock_guard lock(mutex_);
    raised_ = true;
    changed_.notify_one();
  }

  bool wait(Duration limit) override {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, limit, [this] { return raised_; });
    return std::exchange(raised_, false);
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool raised_ = false;
};

class SystemTask final : public Task {
 public:
  explicit SystemTask(std::function<void()> body) : thread_(std::move(body)) {}

 private:
  std::jthread thread_;
};

class SystemScheduler final : public Scheduler {
 public:
  TimePoint now() override { return std::chrono::steady_clock::now(); }
  void sleep(Duration duration) override { std::this_thread::sleep_for(duration); }
  std::unique_ptr<Signal> make_signal() override { return std::make_unique<SystemSignal>(); }

  std::unique_ptr<Task> spawn(std::function<void()> body) override {
    return std::make_unique<SystemTask>([cores = cores_, body = std::move(body)] {
      cores.bind_this_thread();  // the caller may since have been bound to one core
      body();
    });
  }

  std::uint64_t random() override {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>()(device);
  }

 private:
  CoreSet cores_ = CoreSet::for_new_threads();
};

}  // namespace

std::unique_ptr<Scheduler> make_system_scheduler() { return std::make_unique<SystemScheduler>(); }

}  // namespace spikemux
