#include "checkpoint/files/system_quota.hpp"

#include <fcntl.h>
#include <linux/quota.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/descriptor.hpp"

namespace spikemux {
namespace {

constexpr std::uint64_t unlimited = ~std::uint64_t{0};

std::uint64_t room_in_quota([[maybe_unused]] int folder, [[maybe_unused]] unsigned kind,
                            [[maybe_unused]] unsigned owner) {
  if_dqblk quota{};
#ifdef SYS_quotactl_fd
  if (::syscall(SYS_quotactl_fd, folder, QCMD(unsigned{Q_GETQUOTA}, kind), owner, &quota) != 0)
    return unlimited;
#endif
  std::uint64_t room = unlimited;
  // The soft limit counts too, since a run may outlast its time of grace.
  for (const std::uint64_t blocks : {quota.dqb_bsoftlimit, quota.dqb_bhardlimit}) {
    const std::uint64_t limit = blocks * QIF_DQBLKSIZE;
    if (limit > 0) room = std::min(room, limit - std::min<std::uint64_t>(limit, quota.dqb_curspace));
  }
  return room;
}

}  // namespace

// A project's quota already shows as the disk's free room.
std::uint64_t room_in_quotas(const std::filesystem::path& folder) {
  const Descriptor opened(::open(folder.c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  if (!opened || ::fstat(opened.get(), &status) != 0) return unlimited;
  const gid_t group = (status.st_mode & S_ISGID) != 0 ? status.st_gid : ::getegid();
  return std::min(room_in_quota(opened.get(), USRQUOTA, ::geteuid()),
                  room_in_quota(opened.get(), GRPQUOTA, group));
}

}  // namespace spikemux
