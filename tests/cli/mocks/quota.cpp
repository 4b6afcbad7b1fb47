// Quotas on the folders in $MOCK_QUOTA, which links there describe:
//
//   FOLDER.quota   the bytes that the files in that folder may have
//   told           the limit as which the system tells of it, if it does: user-hard, group-soft and so on
//   unnamed        a part of the paths to which it refuses to rename a file
//
// A call of fallocate() leaves the link `reserved` there. If a file `sizes` is there, each write that fits
// adds a line with what its folder then holds.
#include <fcntl.h>
#include <linux/quota.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <set>

#include "interpose.hpp"

namespace {

std::string root() {
  const char* folder = std::getenv("MOCK_QUOTA");
  return folder == nullptr ? "" : std::string(folder) + "/";
}

struct Quota {
  std::uintmax_t limit = 0;
  std::uintmax_t used = 0;
};

Quota quota_of(int descriptor) {
  const std::string path = path_of(descriptor);
  if (!path.starts_with(root())) return {};
  const std::string folder = path.substr(0, path.find('/', root().size()));
  Quota quota{std::strtoull(target_of(folder + ".quota").c_str(), nullptr, 10)};
  if (quota.limit == 0) return {};
  std::error_code error;
  do {  // A folder may be removed meanwhile.
    quota.used = 0;
    std::set<ino_t> seen;  // A file with several names takes its room once.
    for (std::filesystem::recursive_directory_iterator each(folder, error), end; !error && each != end;
         each.increment(error)) {
      struct stat file {};
      if (stat(each->path().c_str(), &file) != 0 || !S_ISREG(file.st_mode)) continue;
      if (seen.insert(file.st_ino).second) quota.used += file.st_size;
    }
  } while (error == std::errc::no_such_file_or_directory && access(folder.c_str(), F_OK) == 0);
  return quota;
}

void note_size(std::uintmax_t bytes) {
  const int sizes = open((root() + "sizes").c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (sizes < 0) return;
  dprintf(sizes, "%ju\n", bytes);
  close(sizes);
}

int fail_with(int error) {
  errno = error;
  return -1;
}

int tell(int descriptor, unsigned command, if_dqblk& answer) {
  const std::string told = target_of(root() + "told");
  if (command >> SUBCMDSHIFT != Q_GETQUOTA) return fail_with(EINVAL);
  if (!told.starts_with((command & SUBCMDMASK) == USRQUOTA ? "user" : "group")) return fail_with(ESRCH);
  const Quota quota = quota_of(descriptor);
  answer = {};
  (told.ends_with("soft") ? answer.dqb_bsoftlimit : answer.dqb_bhardlimit) = quota.limit / 1024;
  answer.dqb_curspace = quota.used;
  answer.dqb_valid = QIF_ALL;
  return 0;
}

}  // namespace

// Like the system's, it takes six arguments however many were given.
extern "C" long syscall(long sysno, ...) noexcept {
  va_list more;
  va_start(more, sysno);
  const auto a = va_arg(more, long), b = va_arg(more, long), c = va_arg(more, long);
  void* d = va_arg(more, void*);
  const auto e = va_arg(more, long), f = va_arg(more, long);
  va_end(more);
  constexpr long quotactl_fd = 443;  // Older headers lack it.
  if (sysno != quotactl_fd) return systems<long(long, ...)>("syscall")(sysno, a, b, c, d, e, f);
  return tell(static_cast<int>(a), static_cast<unsigned>(b), *static_cast<if_dqblk*>(d));
}

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  struct stat file {};
  const off_t growth = fstat(fd, &file) == 0 ? offset + static_cast<off_t>(n) - file.st_size : 0;
  const Quota quota = growth > 0 ? quota_of(fd) : Quota();
  if (quota.limit > 0 && quota.used + growth > quota.limit) return fail_with(EDQUOT);
  if (quota.limit > 0) note_size(quota.used + growth);
  return systems<ssize_t(int, const void*, size_t, off_t)>("pwrite")(fd, buf, n, offset);
}

extern "C" int rename(const char* from, const char* to) noexcept {
  const std::string part = target_of(root() + "unnamed");
  if (!part.empty() && std::string(to).find(part) != std::string::npos) return fail_with(EDQUOT);
  return systems<int(const char*, const char*)>("rename")(from, to);
}

extern "C" int fallocate(int fd, int mode, off_t offset, off_t len) {
  if (symlink("room", (root() + "reserved").c_str()) != 0 && errno != EEXIST) return -1;
  return systems<int(int, int, off_t, off_t)>("fallocate")(fd, mode, offset, len);
}
