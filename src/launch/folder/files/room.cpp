#include "launch/folder/files/room.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/reading.hpp"

namespace spikemux::launch {
namespace {

/// For marks, status files, and the rounding of small files to blocks.
constexpr std::uintmax_t small_files_bytes = 256 << 10;

std::uintmax_t largest_checkpoint(const Path& checkpoints) try {
  std::uintmax_t largest = 0;
  for (const std::string& name : make_system_disk()->list_folders(checkpoints)) {
    if (name.starts_with("step")) largest = std::max(largest, bytes_in(checkpoints / name));
  }
  return largest;
} catch (const DiskError&) {  // for the ranks to report
  return 0;
}

std::uintmax_t newest_segment(const Path& record) try {
  std::vector<std::string> names = make_system_disk()->list(record);
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".spikes"); });
  std::error_code error;
  const std::uintmax_t bytes = names.empty() ? 0 : file_size(record / std::ranges::max(names), error);
  return error ? 0 : bytes;
} catch (const DiskError&) {  // for the ranks to report
  return 0;
}

/// 0 if the copy is there. The next save is taken to be like the last, and stores its steps twice.
std::uintmax_t needed_bytes(const Path& record, const Path& checkpoints) {
  const std::uintmax_t whole = bytes_in(record, ".spikes"), copied = bytes_in(record, ".spikes.copy");
  if (copied >= whole) return 0;
  const bool are_on_one_disk = Inode(record).device == Inode(checkpoints).device;
  const std::uintmax_t large =
      whole - copied + 2 * newest_segment(record) + (are_on_one_disk ? largest_checkpoint(checkpoints) : 0);
  return large + large / 16 + small_files_bytes;
}

}  // namespace

std::uintmax_t bytes_in(const Path& folder, std::string_view ending) {
  std::uintmax_t sum = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator each(folder, error), end; !error && each != end;
       each.increment(error)) {
    std::error_code no_file;
    const std::uintmax_t bytes = each->file_size(no_file);
    if (!no_file && each->path().native().ends_with(ending)) sum += bytes;
  }
  return sum;
}

std::uintmax_t free_bytes(const Path& folder, std::optional<std::uint64_t> budget) {
  const auto disk = make_system_disk();
  const std::uint64_t told = disk->free_bytes(folder);
  return budget ? std::min(told, *budget - std::min(*budget, disk->used_bytes(folder))) : told;
}

// Of a file and not of the folder: it never changes, so no machine has cached an older time.
Digest record_identity(const Path& folder) try {
  const std::vector<std::string> names = make_system_disk()->list(folder / "record");
  struct stat status {};
  if (names.empty() || stat((folder / "record" / std::ranges::max(names)).c_str(), &status) != 0) return 0;
  const std::array<std::int64_t, 3> values = {static_cast<std::int64_t>(status.st_ino), status.st_ctim.tv_sec,
                                              status.st_ctim.tv_nsec};
  return checksum(std::as_bytes(std::span(values)));
} catch (const DiskError&) {  // for the ranks to report
  return 0;
}

std::uintmax_t room_for_copy(const Path& folder) {
  return needed_bytes(folder / "record", folder / "checkpoints");
}

std::string shortage_for_copy(const Path& folder, std::optional<std::uint64_t> budget) {
  const Path record = folder / "record";
  const std::uintmax_t needed = room_for_copy(folder);
  if (needed <= free_bytes(record) && (!budget || needed <= free_bytes(folder, budget))) return {};
  return fmt::format(
      "{} needs {} bytes for its second copy and the next save, which its disk, quota or --disk-budget does "
      "not have free; "
      "make room, or move it to a larger disk and leave a link",
      record.string(), needed);
}

}  // namespace spikemux::launch
