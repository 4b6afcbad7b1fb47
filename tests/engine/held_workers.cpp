#include "engine/held_workers.hpp"

#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <ctime>
#include <system_error>

#include "spikemux/digest.hpp"

namespace spikemux::sim::test {
namespace {

constexpr int hold_signal = SIGURG;

void hold(int /*signal*/) {
  const int error = errno;
  const timespec time{.tv_sec = 0, .tv_nsec = 400'000};
  nanosleep(&time, nullptr);
  errno = error;
}

/// Holds its thread once, unless it is destroyed before.
class Alarm {
 public:
  explicit Alarm(long after_ns) {
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = hold_signal;
    event._sigev_un._tid = gettid();
    if (timer_create(CLOCK_MONOTONIC, &event, &timer_) != 0)
      throw std::system_error(errno, std::generic_category(), "timer_create");
    const itimerspec time{.it_interval = {}, .it_value = {.tv_sec = 0, .tv_nsec = after_ns}};
    timer_settime(timer_, 0, &time, nullptr);
  }
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;
  ~Alarm() { timer_delete(timer_); }

 private:
  timer_t timer_{};
};

class HeldWorkers final : public Workers {
 public:
  HeldWorkers(Worker size, std::uint64_t seed) : pool_(make_thread_pool(size)), state_(seed) {
    std::signal(hold_signal, hold);
  }

  Worker size() const override { return pool_->size(); }
  std::exception_ptr failure() const override { return pool_->failure(); }
  bool is_in_job() const override { return pool_->is_in_job(); }

  void run(const std::function<void(Worker)>& job) override { pool_->run(with_holds(job)); }
  void run_and_idle(const std::function<void(Worker)>& job, const Waits& waits) override {
    pool_->run_and_idle(with_holds(job), waits);
  }

 private:
  std::function<void(Worker)> with_holds(const std::function<void(Worker)>& job) {
    return [&job, round = mix(++state_)](Worker worker) {
      const std::uint64_t draw = mix(round + worker);
      if (draw % 2 == 0) return job(worker);
      // From 1 to 256 microseconds, since the stages of a job differ so much in length.
      const Alarm alarm(static_cast<long>((1000 + (draw >> 8) % 1000) << (draw >> 1) % 8));
      job(worker);
    };
  }

  std::unique_ptr<Workers> pool_;
  std::uint64_t state_;
};

}  // namespace

std::unique_ptr<Workers> make_held_workers(Worker size, std::uint64_t seed) {
  return std::make_unique<HeldWorkers>(size, mix(seed));
}

}  // namespace spikemux::sim::test
