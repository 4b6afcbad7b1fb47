#include "checkpoint/mark.hpp"

#include <algorithm>
#include <map>

namespace spikemux::checkpoint {
namespace {

/// Empty if it cannot be read: the name is what counts, and another machine may just be removing the file.
Bytes content_of(Disk& disk, const Path& path) try {
  constexpr std::uint64_t most_bytes = 16 << 20;  // a damaged file may have any size
  const auto file = disk.open(path);
  if (!file) return {};
  Bytes bytes(std::min(file->size(), most_bytes));
  bytes.resize(file->read(0, bytes));
  return bytes;
} catch (const DiskError&) {
  return {};
}

}  // namespace

std::optional<Mark> newest_mark(const std::vector<std::string>& names) {
  const std::vector<Mark> marks = parse_all<Mark>(names);
  if (marks.empty()) return {};
  return *std::max_element(marks.begin(), marks.end());
}

void put_mark(Disk& disk, const Path& run_folder, const Mark& mark, ByteView attendance) {
  const Path folder = record_in(run_folder);
  const auto file = disk.create(folder / mark.name());
  if (!attendance.empty()) file->write(0, attendance);
  file->sync();
  disk.sync_folder(folder);
  for (const Mark& old : parse_all<Mark>(disk.list(folder))) {
    if (old < mark && old.saved <= mark.saved) disk.remove(folder / old.name());
  }
}

LastEpoch last_epoch_in(Disk& disk, const Path& run_folder, Epoch begun) {
  std::multimap<Epoch, Path, std::greater<>> files;
  for (const Mark& mark : parse_all<Mark>(disk.list(record_in(run_folder))))
    files.emplace(mark.epoch, record_in(run_folder) / mark.name());
  for (const Probe& probe : parse_all<Probe>(disk.list(checkpoints_in(run_folder))))
    files.emplace(probe.epoch, checkpoints_in(run_folder) / probe.name());
  for (const auto& [epoch, path] : files) {
    if (epoch < begun) break;
    if (Bytes bytes = content_of(disk, path); !bytes.empty()) return {epoch, std::move(bytes)};
  }
  return {begun};
}

void ensure_mark(Disk& disk, const Path& run_folder) {
  if (!newest_mark(disk.list(record_in(run_folder)))) put_mark(disk, run_folder, {});
}

}  // namespace spikemux::checkpoint
