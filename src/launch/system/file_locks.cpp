#include "launch/system/file_locks.hpp"

#include <fcntl.h>

#include <cerrno>

#include "launch/system/open_files.hpp"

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
  return lock_of_another(file, range).has_value();
}

std::optional<std::int64_t> lock_of_another(const Descriptor& file, LockRange range) {
  struct flock request = request_for(range, F_WRLCK);
  checked(fcntl(file.get(), F_OFD_GETLK, &request), locking);
  return request.l_type == F_UNLCK ? std::nullopt : std::optional(request.l_start);
}

}  // namespace spikemux::launch
