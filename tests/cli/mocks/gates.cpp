// Holds a system call back for as long as a test wishes, like a slow disk.
//
// A call waits while the link $MOCK_GATES/CALL points to a part of its path, which may be a pattern of the
// shell. It first makes the link CALL.reached beside it. The link CALL.passes says how many go through first.
// With a link CALL.error, a sync or write fails with that errno instead of waiting.
#include <fnmatch.h>

#include <cerrno>
#include <cstdlib>

#include "interpose.hpp"

namespace {

bool is_closed(const std::string& gate, const std::string& subject) {
  const std::string part = target_of(gate);
  return !part.empty() && fnmatch(("*" + part + "*").c_str(), subject.c_str(), FNM_EXTMATCH) == 0;
}

bool takes_a_pass(const std::string& gate) {
  const int passes = std::atoi(target_of(gate + ".passes").c_str());
  for (int nth = 0; nth < passes; ++nth) {
    if (symlink("used", (gate + ".pass" + std::to_string(nth)).c_str()) == 0) return true;
  }
  return false;
}

/// False if the call is to fail.
bool pass(const char* call, const std::string& subject) {
  const char* folder = std::getenv("MOCK_GATES");
  if (folder == nullptr) return true;
  const std::string gate = std::string(folder) + "/" + call;
  while (is_closed(gate, subject) && !takes_a_pass(gate)) {
    [[maybe_unused]] const int made = symlink(subject.c_str(), (gate + ".reached").c_str());
    if (const std::string error = target_of(gate + ".error"); !error.empty()) {
      errno = std::stoi(error);
      return false;
    }
    usleep(5000);
  }
  return true;
}

}  // namespace

extern "C" int fsync(int fd) { return pass("sync", path_of(fd)) ? systems<int(int)>("fsync")(fd) : -1; }

extern "C" int fdatasync(int fildes) {
  return pass("sync", path_of(fildes)) ? systems<int(int)>("fdatasync")(fildes) : -1;
}

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  static const auto real = systems<ssize_t(int, const void*, size_t, off_t)>("pwrite");
  return pass("write", path_of(fd)) ? real(fd, buf, n, offset) : -1;
}

extern "C" int fallocate(int fd, int mode, off_t offset, off_t len) {
  static const auto real = systems<int(int, int, off_t, off_t)>("fallocate");
  return pass("write", path_of(fd)) ? real(fd, mode, offset, len) : -1;
}

extern "C" int utimensat(int fd, const char* path, const timespec* times, int flags) noexcept {
  static const auto real = systems<int(int, const char*, const timespec*, int)>("utimensat");
  return pass("write", path) ? real(fd, path, times, flags) : -1;
}

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  pass("mkdir", path);
  return systems<int(const char*, mode_t)>("mkdir")(path, mode);
}

extern "C" int remove(const char* filename) noexcept {
  pass("remove", filename);
  return systems<int(const char*)>("remove")(filename);
}

extern "C" ssize_t read(int fd, void* buf, size_t nbytes) {
  static const auto real = systems<ssize_t(int, void*, size_t)>("read");
  if (nbytes >= 4096) pass("read", path_of(fd));
  return real(fd, buf, nbytes);
}

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  static const auto real = systems<ssize_t(int, void*, size_t, off_t)>("pread");
  pass("pread", path_of(fd));
  return real(fd, buf, nbytes, offset);
}
