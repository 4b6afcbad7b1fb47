// Makes calls on files fail, and changes no file. The links in $MOCK_FAILING_CALLS describe the fault:
//
//   under        the folder whose files it concerns
//   site         a pattern of the shell for "CALL PATH", with the path from that folder on
//   nth, error   which of those calls fails, counted from 1 over all processes, and its errno
//   spell        how many calls fail, from that one on
//   spell-of     a pattern like `site` for the later ones
//
// With ENOENT, a rename is done though it fails, as on NFS when its answer was lost. The file `counts` must
// have 8 bytes of 0. Each call is listed in `calls`, and each failure in `failed`.
#include <dirent.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "interpose.hpp"

namespace {

struct Counts {
  std::atomic<int> at_site;
  std::atomic<int> in_spell;
};

struct Fault {
  std::string setting(const char* name) const { return target_of(folder + "/" + name); }
  int open_own(const char* name, int flags) const {
    return static_cast<int>(
        syscall(SYS_openat, AT_FDCWD, (folder + "/" + name).c_str(), flags | O_CLOEXEC, 0600));
  }
  Counts* map_counts() const {
    const int file = open_own("counts", O_RDWR);
    void* memory = mmap(nullptr, sizeof(Counts), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return static_cast<Counts*>(memory);
  }
  void note(const char* list, const std::string& call) const {
    const int file = open_own(list, O_WRONLY | O_APPEND | O_CREAT);
    if (write(file, (call + "\n").data(), call.size() + 1) < 0) std::abort();
    close(file);
  }

  std::string folder;
  std::string under = setting("under") + "/";
  std::string site = setting("site");
  std::string spell_of = setting("spell-of");
  int nth = std::atoi(setting("nth").c_str());
  int error = std::atoi(setting("error").c_str());
  int spell = std::atoi(setting("spell").c_str());
  Counts* counts = map_counts();
};

bool fails(const char* verb, const std::string& path) {
  static const char* const folder = std::getenv("MOCK_FAILING_CALLS");
  if (folder == nullptr) return false;
  static const Fault& fault = *new Fault{folder};  // Other threads may call while the process exits.
  if (!path.starts_with(fault.under)) return false;
  const std::string call = std::string(verb) + " " + path.substr(fault.under.size());
  fault.note("calls", call);
  const bool is_at_site = fnmatch(fault.site.c_str(), call.c_str(), 0) == 0;
  const int seen = is_at_site ? ++fault.counts->at_site : fault.counts->at_site.load();
  const bool is_first = is_at_site && seen == fault.nth;
  const bool follows = seen >= fault.nth && fnmatch(fault.spell_of.c_str(), call.c_str(), 0) == 0;
  if (!is_first && (!follows || ++fault.counts->in_spell >= fault.spell)) return false;
  fault.note("failed", call);
  errno = fault.error;
  return true;
}

/// It leaves errno as it is unless the call is to fail.
bool fails(const char* verb, int descriptor, const char* name = "") {
  const int before = errno;
  std::filesystem::path path = descriptor == AT_FDCWD ? target_of("/proc/self/cwd") : path_of(descriptor);
  if (*name != '\0') path /= name;
  if (fails(verb, path.lexically_normal().string())) return true;
  errno = before;
  return false;
}

bool has_mode(int flags) { return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE; }

int open_at(int folder, const char* name, int flags, mode_t mode) {
  return fails("open", folder, name) ? -1 : static_cast<int>(syscall(SYS_openat, folder, name, flags, mode));
}

}  // namespace

extern "C" int open(const char* file, int oflag, ...) {
  va_list more;
  va_start(more, oflag);
  const mode_t mode = has_mode(oflag) ? va_arg(more, mode_t) : 0;
  va_end(more);
  return open_at(AT_FDCWD, file, oflag, mode);
}

extern "C" int openat(int fd, const char* file, int oflag, ...) {
  va_list more;
  va_start(more, oflag);
  const mode_t mode = has_mode(oflag) ? va_arg(more, mode_t) : 0;
  va_end(more);
  return open_at(fd, file, oflag, mode);
}

extern "C" FILE* fopen64(const char* filename, const char* modes) {
  return fails("open", AT_FDCWD, filename) ? nullptr : systems<decltype(fopen64)>("fopen64")(filename, modes);
}

extern "C" int stat(const char* file, struct stat* buf) noexcept {
  return fails("stat", AT_FDCWD, file) ? -1 : fstatat(AT_FDCWD, file, buf, 0);
}

extern "C" int lstat(const char* file, struct stat* buf) noexcept {
  return fails("stat", AT_FDCWD, file) ? -1 : fstatat(AT_FDCWD, file, buf, AT_SYMLINK_NOFOLLOW);
}

extern "C" int fstat(int fd, struct stat* buf) noexcept {
  return fails("stat", fd) ? -1 : systems<int(int, struct stat*)>("fstat")(fd, buf);
}

extern "C" int statx(int dirfd, const char* path, int flags, unsigned mask, struct statx* buf) noexcept {
  return fails("stat", dirfd, path) ? -1
                                    : static_cast<int>(syscall(SYS_statx, dirfd, path, flags, mask, buf));
}

extern "C" ssize_t read(int fd, void* buf, size_t nbytes) {
  static const auto real = systems<ssize_t(int, void*, size_t)>("read");
  return fails("read", fd) ? -1 : real(fd, buf, nbytes);
}

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  static const auto real = systems<ssize_t(int, void*, size_t, off_t)>("pread");
  return fails("read", fd) ? -1 : real(fd, buf, nbytes, offset);
}

extern "C" ssize_t sendfile(int out_fd, int in_fd, off_t* offset, size_t count) noexcept {
  return fails("read", in_fd) ? -1 : syscall(SYS_sendfile, out_fd, in_fd, offset, count);
}

extern "C" dirent* readdir(DIR* dirp) {
  static const auto real = systems<dirent*(DIR*)>("readdir");
  return fails("list", dirfd(dirp)) ? nullptr : real(dirp);
}

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  static const auto real = systems<ssize_t(int, const void*, size_t, off_t)>("pwrite");
  return fails("write", fd) ? -1 : real(fd, buf, n, offset);
}

extern "C" int fsync(int fd) { return fails("sync", fd) ? -1 : systems<int(int)>("fsync")(fd); }

extern "C" int mkdir(const char* path, mode_t mode) noexcept {
  return fails("make", AT_FDCWD, path) ? -1 : mkdirat(AT_FDCWD, path, mode);
}

extern "C" int remove(const char* filename) noexcept {
  return fails("remove", AT_FDCWD, filename) ? -1 : systems<int(const char*)>("remove")(filename);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): one of the C library's is `new`.
extern "C" int rename(const char* from, const char* to) noexcept {
  if (!fails("rename", AT_FDCWD, to)) return renameat(AT_FDCWD, from, AT_FDCWD, to);
  if (errno == ENOENT) renameat(AT_FDCWD, from, AT_FDCWD, to);
  return -1;
}
