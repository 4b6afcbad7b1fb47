#include "checkpoint/saving/quota.hpp"

#include <algorithm>

namespace spikemux::checkpoint {
namespace {

std::uint64_t bytes_at(Disk& disk, const Path& path) try {
  if (!disk.is_folder(path)) {
    const std::unique_ptr<File> file = disk.open(path);
    return file ? file->size() : 0;
  }
  if (disk.leads_elsewhere(path)) return 0;
  std::uint64_t sum = 0;
  for (const std::string& name : disk.list(path)) sum += bytes_at(disk, path / name);
  return sum;
} catch (const BrokenFile&) {  // At worst, one save fails for it.
  return 0;
}

std::uint64_t stored_bytes(const Context& context) {
  return bytes_at(context.disk, checkpoints_in(context.folder)) +
         bytes_at(context.disk, record_in(context.folder));
}

}  // namespace

Quota::Quota(const Context& context, std::uint64_t wanted, std::uint64_t failures) {
  Disk& disk = context.disk;
  const Path folder = checkpoints_in(context.folder);
  std::optional<std::uint64_t> room;
  if (const std::uint64_t free = disk.free_bytes(folder); failures < most_failures && ~free != 0) {
    if (failures > 0) wanted *= 3;  // enough for the widest links
    const std::uint64_t more = wanted - std::min(wanted, bytes_at(disk, folder));
    room = disk.room_in_quota(folder, std::min(more, free / 2));  // Others must not find the disk full.
  }
  if (room || failures > 0) limit_ = stored_bytes(context) + room.value_or(0);
}

std::uint64_t Quota::free_bytes(const Context& context) const {
  const std::uint64_t free = context.disk.free_bytes(context.folder);
  return limit_ ? std::min(free, *limit_ - std::min(*limit_, stored_bytes(context))) : free;
}

}  // namespace spikemux::checkpoint
