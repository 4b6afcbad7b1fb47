// Preloaded by shared_folder.py. It counts and delays the calls on names below SLOW_FOLDER, as a file server
// would answer them. Reads and writes pass freely.
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <string_view>

#include "cli/mocks/interpose.hpp"

namespace {

/// The file SLOW_FOLDER_TALLY, which all processes share.
struct Tally {
  struct Mark {
    std::uint64_t calls;
    std::uint64_t time_ns;
  };
  std::atomic<std::uint64_t> delay_us;
  std::atomic<std::uint64_t> calls;
  /// Before the first mark, the most calls of one thread of a launcher, and of a rank. All others wait for
  /// those two in turn.
  std::array<std::atomic<std::uint64_t>, 2> in_a_row;
  std::atomic<std::uint64_t> mark_count;
  std::array<Mark, 1000> marks;
};

Tally& tally() {
  static auto* const mapped = static_cast<Tally*>(mmap(
      nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED,
      systems<int(const char*, int, ...)>("open")(std::getenv("SLOW_FOLDER_TALLY"), O_RDWR | O_CLOEXEC), 0));
  return *mapped;
}

const pid_t launcher = getpid();

void count_in_a_row() {
  thread_local std::array<std::uint64_t, 2> own{};  // A rank is forked, with its launcher's count.
  const std::size_t kind = getpid() == launcher ? 0 : 1;
  std::atomic<std::uint64_t>& most = tally().in_a_row.at(kind);
  const std::uint64_t calls = ++own.at(kind);
  for (std::uint64_t seen = most; seen < calls && !most.compare_exchange_weak(seen, calls);) {
  }
}

void serve(std::string_view path) {
  static const std::string_view folder = std::getenv("SLOW_FOLDER");
  if (!path.starts_with(folder)) return;
  ++tally().calls;
  if (tally().mark_count == 0) count_in_a_row();
  if (const auto delay = static_cast<useconds_t>(tally().delay_us); delay > 0) usleep(delay);
}

void serve(int descriptor) {
  const int error = errno;
  serve(path_of(descriptor));
  errno = error;
}

void serve(int folder, const char* path) { folder == AT_FDCWD || *path == '/' ? serve(path) : serve(folder); }

/// The C library passes on the same registers, however many the caller has set.
template <std::size_t count>
std::array<long, count> words_of(std::va_list& list) {
  std::array<long, count> words{};
  for (long& word : words) word = va_arg(list, long);
  return words;
}

}  // namespace

#define SERVED(Result, name, parameters, where, arguments)       \
  extern "C" Result name parameters {                            \
    static auto* const call = systems<Result parameters>(#name); \
    serve where;                                                 \
    return call arguments;                                       \
  }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
SERVED(int, stat, (const char* path, struct stat* status), (path), (path, status))
SERVED(int, lstat, (const char* path, struct stat* status), (path), (path, status))
SERVED(int, fstat, (int fd, struct stat* status), (fd), (fd, status))
SERVED(int, statx, (int fd, const char* path, int flags, unsigned mask, struct statx* status), (fd, path),
       (fd, path, flags, mask, status))
SERVED(int, access, (const char* path, int mode), (path), (path, mode))
SERVED(int, mkdir, (const char* path, mode_t mode), (path), (path, mode))
SERVED(int, remove, (const char* path), (path), (path))
SERVED(int, rmdir, (const char* path), (path), (path))
SERVED(int, unlink, (const char* path), (path), (path))
SERVED(int, unlinkat, (int fd, const char* path, int flags), (fd, path), (fd, path, flags))
SERVED(int, fsync, (int fd), (fd), (fd))
SERVED(DIR*, opendir, (const char* path), (path), (path))
SERVED(DIR*, fdopendir, (int fd), (fd), (fd))

extern "C" int rename(const char* from, const char* to) {
  serve(from);
  if (std::string_view(to).find("/record/saved") != std::string_view::npos) {
    const std::chrono::nanoseconds now = std::chrono::steady_clock::now().time_since_epoch();
    tally().marks.at(tally().mark_count++) = {tally().calls, static_cast<std::uint64_t>(now.count())};
  }
  return systems<int(const char*, const char*)>("rename")(from, to);
}

#define VARIADIC(count, last)               \
  std::va_list list;                        \
  va_start(list, last);                     \
  const auto words = words_of<count>(list); \
  va_end(list)

extern "C" int open(const char* path, int flags, ...) {
  VARIADIC(1, flags);
  serve(path);
  return systems<int(const char*, int, ...)>("open")(path, flags, words[0]);
}

extern "C" int openat(int fd, const char* path, int flags, ...) {
  VARIADIC(1, flags);
  serve(fd, path);
  return systems<int(int, const char*, int, ...)>("openat")(fd, path, flags, words[0]);
}

extern "C" int fcntl(int fd, int command, ...) {
  VARIADIC(1, command);
  if (command == F_OFD_SETLK || command == F_OFD_GETLK) serve(fd);
  return systems<int(int, int, ...)>("fcntl")(fd, command, words[0]);
}

extern "C" long syscall(long number, ...) {
  static auto* const call = systems<long(long, ...)>("syscall");
  constexpr long openat2 = 437;
  VARIADIC(6, number);
  if (number == openat2) serve(static_cast<int>(words[0]));
  return call(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
