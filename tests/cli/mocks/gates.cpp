// Holds a system call back for as long as a test wishes, like a slow disk.
//
// A call waits while the link $MOCK_GATES/CALL points to a part of its path, which may be a pattern of the
// shell. It first makes the link CALL.reached beside it. The link CALL.passes says how many go through first.
#include <fnmatch.h>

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

void pass(const char* call, const std::string& subject) {
  const char* folder = std::getenv("MOCK_GATES");
  if (folder == nullptr) return;
  const std::string gate = std::string(folder) + "/" + call;
  while (is_closed(gate, subject) && !takes_a_pass(gate)) {
    [[maybe_unused]] const int made = symlink(subject.c_str(), (gate + ".reached").c_str());
    usleep(5000);
  }
}

}  // namespace

extern "C" int fsync(int fd) {
  pass("sync", path_of(fd));
  return systems<int(int)>("fsync")(fd);
}

extern "C" int fdatasync(int fildes) {
  pass("sync", path_of(fildes));
  return systems<int(int)>("fdatasync")(fildes);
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
