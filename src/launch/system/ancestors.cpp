#include "launch/system/ancestors.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

namespace spikemux::launch {
namespace {

/// 0 if it is missing.
std::uint64_t status_field(int pid, std::string_view name, int base) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(name)) return std::strtoull(line.c_str() + name.size(), nullptr, base);
  }
  return 0;
}

/// Only an interactive shell ignores the signal that suspends its commands.
bool controls_jobs(int pid) { return (status_field(pid, "SigIgn:", 16) >> (SIGTSTP - 1) & 1) != 0; }

/// A shell's first operand is one of the two, unless -s is given.
bool has_script_or_command(int shell) {
  std::ifstream words(fmt::format("/proc/{}/cmdline", shell));
  std::string word;
  const auto next = [&] { return static_cast<bool>(std::getline(words, word, '\0')); };
  next();  // its name, which in `busybox sh` has two words
  if (std::filesystem::path(word).filename().native().starts_with("busybox")) next();
  while (next() && !word.empty()) {
    if (!word.starts_with('-') && !word.starts_with('+')) return true;
    const bool is_long = word.starts_with("--");
    if (!is_long && word.find('s') != std::string::npos) return false;
    const bool takes_value = is_long ? word == "--rcfile" || word == "--init-file" || word == "--init-command"
                                     : word.ends_with('o') || word.ends_with('O') || word == "-C";
    if (takes_value) next();
  }
  return false;
}

}  // namespace

int parent_of(int pid) { return static_cast<int>(status_field(pid, "PPid:", 10)); }

std::string command_line_of(int pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  std::string line;
  std::getline(file, line);
  return line;
}

Ancestor ancestor_with(std::string_view option) {
  for (int child = getpid(), pid = getppid(); pid > 0; child = pid, pid = parent_of(pid)) {
    std::ifstream words(fmt::format("/proc/{}/cmdline", pid));
    for (std::string word; std::getline(words, word, '\0');) {
      if (word == option && std::getline(words, word, '\0')) return {word, child};
    }
  }
  return {};
}

bool reads_a_terminal(int pid) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/fd/0", pid), ignored).parent_path() ==
         "/dev/pts";
}

bool is_typed_into(int pid) { return controls_jobs(pid) && !has_script_or_command(pid); }

}  // namespace spikemux::launch
