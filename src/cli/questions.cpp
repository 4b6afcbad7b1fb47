#include "cli/questions.hpp"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <optional>
#include <string>
#include <vector>

#include "launch/system/child_process.hpp"
#include "launch/system/open_files.hpp"

namespace spikemux::cli {
namespace {

constexpr std::size_t longest_question = 1 << 16;

/// Nothing if the socket is closed first.
std::optional<int> exit_status_of(const std::function<int()>& command) {
  std::array<int, 2> ends{};
  launch::checked(pipe(ends.data()), "make a pipe");
  const Descriptor child_lives(ends[0]);
  const pid_t child = launch::fork_child([&] { _exit(command()); });
  close(ends[1]);
  std::array<pollfd, 2> hang_ups = {{{STDIN_FILENO, POLLRDHUP, 0}, {child_lives.get(), 0, 0}}};
  launch::checked(poll(hang_ups.data(), hang_ups.size(), -1), "wait for a command");
  if (hang_ups[0].revents != 0) return {};
  int status = 0;
  launch::checked(waitpid(child, &status, 0), "wait for a command");
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace

void answer_questions(char* program, int output, Main run) {
  launch::checked(dup2(output, STDOUT_FILENO), "take the descriptor for answers");
  std::string packet(longest_question, '\0');
  while (true) {
    const ssize_t size = recv(STDIN_FILENO, packet.data(), packet.size(), 0);
    if (size <= 0) return;
    std::vector<char*> words = {program};
    for (char* word = packet.data(); word < packet.data() + size; word += std::strlen(word) + 1)
      words.push_back(word);
    const std::optional<int> status =
        exit_status_of([&] { return run(static_cast<int>(words.size()), words.data()); });
    if (!status) return;
    const std::string reply = std::to_string(*status);
    send(STDIN_FILENO, reply.data(), reply.size(), MSG_NOSIGNAL);
  }
}

}  // namespace spikemux::cli
