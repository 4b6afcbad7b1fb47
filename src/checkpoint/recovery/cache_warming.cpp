#include "checkpoint/recovery/cache_warming.hpp"

namespace spikemux::checkpoint {
namespace {

/// Each has a task, since fresh pages may take longer than the disk. More might push each other out.
constexpr std::size_t links_at_once = 4;

}  // namespace

void CacheWarming::reach(std::size_t link) {
  for (; begun_ < std::min(link + links_at_once, files_.size()); ++begun_) {
    if (files_[begun_].empty()) continue;
    if (tasks_.size() == links_at_once) tasks_.pop_front();
    tasks_.push_back(scheduler_.spawn([this, &paths = files_[begun_]] {
      for (const Path& path : paths) read(path);
    }));
  }
}

void CacheWarming::read(const Path& path) const try {
  const std::unique_ptr<File> file = disk_.open(path);
  Bytes piece(256 << 10);
  for (std::uint64_t at = 0; file && !is_over_ && file->read(at, piece) == piece.size();) at += piece.size();
} catch (const std::exception&) {  // The replay's own read will show it.
}

}  // namespace spikemux::checkpoint
