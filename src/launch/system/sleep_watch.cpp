#include "launch/system/sleep_watch.hpp"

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

SleepWatch::SleepWatch() : looked_(time_since_boot()) {
  const sigset_t set = continuation();
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

// A short gap may also be the lack of a core, unless the process has been continued.
void SleepWatch::look() {
  const Duration before = std::exchange(looked_, time_since_boot());
  const sigset_t set = continuation();
  const timespec at_once{};
  const bool was_continued = sigtimedwait(&set, nullptr, &at_once) == SIGCONT;
  has_slept_ |= looked_ - before > (was_continued ? 300ms : 1000ms);
}

}  // namespace spikemux::launch
