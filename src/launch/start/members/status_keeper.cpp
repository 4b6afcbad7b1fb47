#include "launch/start/members/status_keeper.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "launch/system/signals.hpp"

namespace spikemux::launch {
namespace {

constexpr Duration pause = std::chrono::milliseconds(20);
constexpr int most_pauses_for_proxy = 500;

int socket_for_abort = -1;
bool is_first_task = false;

/// The kernel gives 0 for a process that has no id in this one's container.
bool leads_out_of_container(int socket) {
  const auto ask = [socket](int option, auto& answer) {
    socklen_t size = sizeof answer;
    return getsockopt(socket, SOL_SOCKET, option, &answer, &size) == 0;
  };
  int domain = 0;
  ucred peer{};
  return ask(SO_DOMAIN, domain) && domain == AF_UNIX && ask(SO_PEERCRED, peer) && peer.pid == 0;
}

/// The task's own pipe, since it may be a script that reads this process's output to its end.
Descriptor open_output_of(pid_t task) {
  for (const int stream : {STDERR_FILENO, STDOUT_FILENO}) {
    Descriptor output(open(fmt::format("/proc/{}/fd/{}", task, stream).c_str(),
                           O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
    struct stat status {};
    if (fstat(output.get(), &status) == 0 && S_ISFIFO(status.st_mode)) return output;
  }
  return {};
}

[[noreturn]] void keep_status(pid_t task, const Descriptor& output) try {
  prctl(PR_SET_NAME, "status-keeper");
  for (const std::string& name : make_system_disk()->list("/proc/self/fd")) {
    if (std::stoi(name) != output.get()) close(std::stoi(name));
  }
  while (!has_exited(task)) std::this_thread::sleep_for(pause);
  const auto is_collected = [&] { return kill(task, 0) != 0; };
  if (!is_collected() && write(output.get(), "\n", 1) == 1) {
    for (int pauses = 0; pauses < most_pauses_for_proxy && !is_collected(); ++pauses)
      std::this_thread::sleep_for(pause);
  }
  _exit(EXIT_SUCCESS);
} catch (const std::exception&) {
  _exit(EXIT_FAILURE);
}

}  // namespace

StatusKeeper::StatusKeeper(const TaskEnvironment& task) {
  is_first_task = task.rank == 0;
  if (leads_out_of_container(task.socket_to_proxy)) socket_for_abort = task.socket_to_proxy;
  if (!is_first_task || task.child_of_proxy == 0) return;
  const Descriptor output = open_output_of(task.child_of_proxy);
  if (!output) return;
  child_ = checked(fork(), "start a process");
  if (child_ == 0) keep_status(task.child_of_proxy, output);
}

void StatusKeeper::dismiss() const {
  if (child_ == 0) return;
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
}

bool is_contained_task() { return socket_for_abort >= 0; }

void abort_contained_job(int exit_status) {
  const std::string request = fmt::format("cmd=abort exitcode={}\n", exit_status);
  // The proxy reads no request once all output has closed, so this process waits to be killed.
  if (write(socket_for_abort, request.data(), request.size()) == std::ssize(request)) {
    pollfd proxy{socket_for_abort, POLLRDHUP, 0};
    poll(&proxy, 1, most_pauses_for_proxy * pause / std::chrono::milliseconds(1));
  }
  _exit(exit_status);
}

bool needs_abort(int exit_status) {
  return is_contained_task() && is_first_task && exit_status != 0 && has_had_stop_signal();
}

int hand_to_starter(int exit_status) {
  if (!needs_abort(exit_status)) return exit_status;
  std::this_thread::sleep_for(time_before_abort);
  abort_contained_job(exit_status);
}

}  // namespace spikemux::launch
