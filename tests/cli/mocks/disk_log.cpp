// Appends each change of a file or name, and each sync, to $MOCK_DISK_LOG as a line of fields between tabs.
//
// A change is noted before it is made, and a sync after it, so a sync that follows a change also does so
// here. $MOCK_FAILED_SYNC may hold an errno, a space, and a pattern of the paths whose sync fails with it.
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

#include "interpose.hpp"

namespace {

void note(const std::string& line) {
  const char* file = std::getenv("MOCK_DISK_LOG");
  if (file == nullptr) return;
  const int log = open(file, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  if (write(log, line.data(), line.size()) < 0) std::abort();
  close(log);
}

}  // namespace

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  note("write\t" + path_of(fd) + "\n");
  return systems<ssize_t(int, const void*, size_t, off_t)>("pwrite")(fd, buf, n, offset);
}

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  note(std::string("make\t") + path + "\n");
  return systems<int(const char*, mode_t)>("mkdir")(path, mode);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the system's has `new`
extern "C" int rename(const char* from, const char* to) noexcept {
  note(std::string("rename\t") + from + "\t" + to + "\n");
  return systems<int(const char*, const char*)>("rename")(from, to);
}

extern "C" int fsync(int fd) {
  if (char* failure = std::getenv("MOCK_FAILED_SYNC")) {
    const int error = static_cast<int>(std::strtol(failure, &failure, 10));
    if (fnmatch(failure + 1, path_of(fd).c_str(), 0) == 0) {
      errno = error;
      return -1;
    }
  }
  const int result = systems<int(int)>("fsync")(fd);
  if (result == 0) note("sync\t" + path_of(fd) + "\n");
  return result;
}
