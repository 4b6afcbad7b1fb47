#include "launch/system/sleep_watch.hpp"

#include <condition_variable>
#include <csignal>
#include <ctime>
#include <utility>

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

sigset_t continuation() {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGCONT);
  return set;
}

}  // namespace

Duration time_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

SleepWatch::SleepWatch() {
  const sigset_t set = continuation();
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  thread_ = std::jthread([this](const std::stop_token& end) {
    std::condition_variable_any pause;
    for (std::unique_lock lock(mutex_); !end.stop_requested(); look())
      pause.wait_for(lock, end, 100ms, [] { return false; });
  });
}

Duration SleepWatch::time_slept() {
  const std::lock_guard lock(mutex_);
  look();
  return std::exchange(slept_, {});
}

// A short gap may also be the lack of a core, unless the process has been continued.
void SleepWatch::look() {
  const Duration before = std::exchange(looked_, time_since_boot());
  const sigset_t set = continuation();
  const timespec at_once{};
  const bool was_continued = sigtimedwait(&set, nullptr, &at_once) == SIGCONT;
  if (looked_ - before > (was_continued ? 300ms : 1000ms)) slept_ += looked_ - before;
}

}  // namespace spikemux::launch
