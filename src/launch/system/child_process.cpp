#include "launch/system/child_process.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "launch/system/open_files.hpp"
#include "launch/system/shared_array.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::launch {

pid_t fork_child(const std::function<void()>& body) {
  const pid_t parent = getpid();
  const pid_t child = checked(fork(), "start a process");
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent) body();
  _exit(EXIT_FAILURE);
}

void run_in_child(const std::function<void()>& job) {
  struct Ending {
    enum class Kind { killed, done, bad_input, error } kind;
    std::array<char, 2048> message;
  };
  const SharedArray<Ending> shared(1);
  Ending& ending = shared.front();
  const pid_t child = fork_child([&] {
    try {
      job();
      ending.kind = Ending::Kind::done;
    } catch (const std::exception& error) {
      std::string_view(error.what()).copy(ending.message.data(), ending.message.size() - 1);
      ending.kind =
          dynamic_cast<const InputError*>(&error) != nullptr ? Ending::Kind::bad_input : Ending::Kind::error;
    }
    _exit(EXIT_SUCCESS);
  });
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  if (ending.kind == Ending::Kind::killed)
    throw Error("a child process was killed, perhaps for lack of memory");
  if (ending.kind == Ending::Kind::bad_input) throw InputError(ending.message.data());
  if (ending.kind == Ending::Kind::error) throw Error(ending.message.data());
}

}  // namespace spikemux::launch
