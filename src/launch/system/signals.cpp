#include "launch/system/signals.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>

#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

std::atomic<bool> has_taken_stop = false;

sigset_t stop_signals() {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1}) sigaddset(&set, number);
  return set;
}

/// The letter that `ps` shows for a process or thread, or 0 if it is gone.
char state_of(const Path& entry) {
  const std::string stat = kernel_text(entry / "stat");
  const std::size_t name_end = stat.rfind(") ");
  return name_end == std::string::npos ? '\0' : stat[name_end + 2];
}

}  // namespace

void hold_signals() {
  const sigset_t set = stop_signals();
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

void stop_with_parent() {
  const char* parent = std::getenv("SPIKEMUX_PARENT");
  if (parent == nullptr) return;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (has_exited(std::atoi(parent))) raise(SIGTERM);
}

bool has_exited(int pid) {
  return (kill(pid, 0) != 0 && errno == ESRCH) || state_of(fmt::format("/proc/{}", pid)) == 'Z';
}

bool is_stop_pending() {
  const sigset_t stops = stop_signals();
  sigset_t pending;
  sigpending(&pending);
  sigandset(&pending, &pending, &stops);
  return sigisemptyset(&pending) == 0;
}

bool has_had_stop_signal() { return is_stop_pending() || has_taken_stop; }

bool is_stopped(int pid) {
  const char state = state_of(fmt::format("/proc/{}", pid));
  return state == 'T' || state == 't';
}

bool is_starved(int pid, Duration silence) {
  if (silence < std::chrono::milliseconds(500)) return false;
  std::error_code error;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error);
  while (thread != end(thread) && state_of(thread->path()) != 'R') thread.increment(error);
  return thread != end(thread);
}

SignalQueue::SignalQueue(ChildExits child_exits) {
  sigset_t set = stop_signals();
  if (child_exits == ChildExits::reported) {
    std::signal(SIGCHLD, SIG_DFL);  // if the parent left it ignored, children would vanish without a status
    sigaddset(&set, SIGCHLD);
    pthread_sigmask(SIG_BLOCK, &set, nullptr);
  }
  signals_ = Descriptor(checked(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "wait for signals"));
  wakeup_ = Descriptor(checked(eventfd(0, EFD_CLOEXEC), "wait for signals"));
}

std::optional<int> SignalQueue::wait(Duration limit) {
  std::array<pollfd, 2> sources{{{signals_.get(), POLLIN, 0}, {wakeup_.get(), POLLIN, 0}}};
  limit = std::max(limit, Duration::zero());  // to poll, a negative one means for ever
  poll(sources.data(), sources.size(),
       static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(limit).count()));
  signalfd_siginfo info{};
  if (read(signals_.get(), &info, sizeof info) != sizeof info) return {};
  if (info.ssi_signo != SIGCHLD) has_taken_stop = true;
  return static_cast<int>(info.ssi_signo);
}

void SignalQueue::wake() { eventfd_write(wakeup_.get(), 1); }

}  // namespace spikemux::launch
