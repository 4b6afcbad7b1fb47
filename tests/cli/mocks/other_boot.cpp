// Another machine, as far as the kernel's boot id tells.
#include "interpose.hpp"

namespace {

ssize_t disguised(int descriptor, void* bytes, ssize_t count) {
  if (count > 0 && path_of(descriptor) == "/proc/sys/kernel/random/boot_id") *static_cast<char*>(bytes) = 'x';
  return count;
}

}  // namespace

extern "C" ssize_t read(int fd, void* buf, size_t nbytes) {
  static auto* const real = systems<ssize_t(int, void*, size_t)>("read");
  return disguised(fd, buf, real(fd, buf, nbytes));
}

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  static auto* const real = systems<ssize_t(int, void*, size_t, off_t)>("pread");
  return disguised(fd, buf, real(fd, buf, nbytes, offset));
}
