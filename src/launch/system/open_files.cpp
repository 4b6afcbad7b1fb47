#include "launch/system/open_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>

namespace spikemux::launch {

int checked(int result, std::string_view action) {
  if (result < 0) throw Error(fmt::format("cannot {}: {}", action, errno_text()));
  return result;
}

Descriptor open_or_create(const Path& file) {
  Descriptor opened(open(file.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (!opened) throw DiskError(fmt::format("cannot open {}: {}", file.string(), errno_text()));
  return opened;
}

void reserve_standard_streams() {
  for (int number = STDIN_FILENO; number <= STDERR_FILENO; ++number) {
    if (fcntl(number, F_GETFD) < 0) checked(open("/dev/null", O_RDWR), "open /dev/null");
  }
}

void allow_many_descriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace spikemux::launch
