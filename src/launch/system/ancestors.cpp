#include "launch/system/ancestors.hpp"

#include <fmt/format.h>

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

}  // namespace

int parent_of(int pid) { return static_cast<int>(status_field(pid, "PPid:", 10)); }

std::string command_line_of(int pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  std::string line;
  std::getline(file, line);
  return line;
}

bool reads_a_terminal(int pid) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/fd/0", pid), ignored).parent_path() ==
         "/dev/pts";
}

bool controls_jobs(int pid) { return (status_field(pid, "SigIgn:", 16) >> (SIGTSTP - 1) & 1) != 0; }

}  // namespace spikemux::launch
