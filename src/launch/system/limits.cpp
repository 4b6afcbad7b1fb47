#include "launch/system/limits.hpp"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "base/reading.hpp"
#include "launch/system/open_files.hpp"
#include "spikemux/core_set.hpp"

namespace spikemux::launch {
namespace {

/// The folders of this process's control group for `controller` and of all above it, in either version.
std::vector<Path> control_groups(const Path& root, const std::string& controller) {
  std::vector<Path> folders;
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string id, controllers, group;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, group);) {
    const bool listed = ("," + controllers + ",").find("," + controller + ",") != std::string::npos;
    if (!listed && !controllers.empty()) continue;
    folders.push_back(root / "sys/fs/cgroup" / controllers);
    for (const Path& part : Path(group).relative_path()) folders.push_back(folders.back() / part);
  }
  return folders;
}

/// The positive numbers that a file starts with. "max" and -1 mean that there is no limit.
std::vector<double> limits_in(const Path& file) {
  std::vector<double> numbers;
  std::ifstream text(file);
  for (double number = 0; text >> number && number > 0;) numbers.push_back(number);
  return numbers;
}

}  // namespace

std::vector<unsigned> allowed_cores() { return CoreSet::for_new_threads().cores(); }

unsigned usable_core_count(const Path& root) {
  auto cores = static_cast<double>(allowed_cores().size());
  for (const Path& group : control_groups(root, "cpu")) {
    std::vector<double> quota_and_period;
    for (const char* name : {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
      for (const double number : limits_in(group / name)) quota_and_period.push_back(number);
    }
    if (quota_and_period.size() == 2) cores = std::min(cores, quota_and_period[0] / quota_and_period[1]);
  }
  return static_cast<unsigned>(std::max(1.0, std::floor(cores)));
}

std::uint64_t usable_memory_bytes(const Path& root) {
  auto bytes = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const Path& group : control_groups(root, "memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      for (const double limit : limits_in(group / name)) bytes = std::min(bytes, limit);
    }
  }
  return static_cast<std::uint64_t>(bytes);
}

std::uint64_t peak_rss_bytes() {
  // getrusage() would count the program that has started this one, since its peak outlasts an exec.
  constexpr std::string_view key = "\nVmHWM:";
  auto file = FileReader::open("/proc/self/status");
  const std::string status = file ? file->text() : "";
  const std::size_t at = status.find(key);
  return at == std::string::npos ? 0 : std::stoull(status.substr(at + key.size())) * 1024;
}

}  // namespace spikemux::launch
