#include "launch/system/descriptor.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>

namespace spikemux::launch {
namespace {

constexpr std::string_view locking =
    "lock a file in the run's folder, whose file system must have fcntl locks";

struct flock request_for(LockRange range, short type) {
  struct flock request {};
  request.l_type = type;
  request.l_whence = SEEK_SET;
  request.l_start = range.first;
  request.l_len = range.length;
  return request;
}

}  // namespace

int checked(int result, std::string_view action) {
  if (result < 0) throw Error(fmt::format("cannot {}: {}", action, errno_text()));
  return result;
}

Descriptor open_or_create(const Path& file) {
  Descriptor opened(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  if (!opened) throw DiskError(fmt::format("cannot open {}: {}", file.string(), errno_text()));
  return opened;
}

bool try_lock(const Descriptor& file, LockRange range, LockMode mode) {
  struct flock request = request_for(range, mode == LockMode::shared ? F_RDLCK : F_WRLCK);
  const int result = fcntl(file.get(), F_OFD_SETLK, &request);
  if (result < 0 && (errno == EAGAIN || errno == EACCES)) return false;
  checked(result, locking);
  return true;
}

void unlock(const Descriptor& file, LockRange range) {
  struct flock request = request_for(range, F_UNLCK);
  fcntl(file.get(), F_OFD_SETLK, &request);
}

bool locked_by_another(const Descriptor& file, LockRange range) {
  struct flock request = request_for(range, F_WRLCK);
  checked(fcntl(file.get(), F_OFD_GETLK, &request), locking);
  return request.l_type != F_UNLCK;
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
