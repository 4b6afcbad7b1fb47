#include "checkpoint/mark.hpp"

#include <algorithm>

namespace spikemux::checkpoint {

std::optional<Mark> newest_mark(const std::vector<std::string>& names) {
  const std::vector<Mark> marks = parse_all<Mark>(names);
  if (marks.empty()) return {};
  return *std::max_element(marks.begin(), marks.end());
}

void put_mark(Disk& disk, const Path& run_folder, const Mark& mark) {
  const Path folder = record_in(run_folder);
  disk.create(folder / mark.name())->sync();
  disk.sync_folder(folder);
  for (const Mark& old : parse_all<Mark>(disk.list(folder))) {
    if (old < mark && old.saved <= mark.saved) disk.remove(folder / old.name());
  }
}

void ensure_mark(Disk& disk, const Path& run_folder) {
  if (!newest_mark(disk.list(record_in(run_folder)))) put_mark(disk, run_folder, {});
}

}  // namespace spikemux::checkpoint
