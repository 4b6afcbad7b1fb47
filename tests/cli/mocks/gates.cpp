// Holds a system call back for as long as a test wishes, like a slow disk.
//
// A call waits while the link $MOCK_GATES/CALL points to a part of its path. It first makes the link
// CALL.reached beside it.
#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <string>

namespace {

template <class Function>
Function* systems(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

/// A gate is a link, so that it can be read without the calls that are replaced here.
std::string target_of(const std::string& link) {
  std::array<char, 4096> text{};
  return readlink(link.c_str(), text.data(), text.size() - 1) > 0 ? text.data() : "";
}

void pass(const char* call, const std::string& subject) {
  const char* folder = std::getenv("MOCK_GATES");
  if (folder == nullptr) return;
  const std::string gate = std::string(folder) + "/" + call;
  for (std::string part; !(part = target_of(gate)).empty() && subject.find(part) != std::string::npos;) {
    [[maybe_unused]] const int made = symlink(subject.c_str(), (gate + ".reached").c_str());
    usleep(5000);
  }
}

std::string path_of(int descriptor) { return target_of("/proc/self/fd/" + std::to_string(descriptor)); }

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
