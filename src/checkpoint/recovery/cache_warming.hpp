// Reads the fresh links into the system's cache, a few ahead of the replay.
//
// Large ones were written past that cache, and the replay reads each link's spikes on one thread.
#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "spikemux/disk.hpp"
#include "spikemux/scheduler.hpp"

namespace spikemux::checkpoint {

class CacheWarming {
 public:
  /// `files` are by link, and may be none. Keeps both references.
  CacheWarming(Scheduler& scheduler, Disk& disk, std::vector<std::vector<Path>> files)
      : scheduler_(scheduler), disk_(disk), files_(std::move(files)) {}
  ~CacheWarming() { is_over_ = true; }

  /// Before that link is opened.
  void reach(std::size_t link);

 private:
  void read(const Path& path) const;

  Scheduler& scheduler_;
  Disk& disk_;
  const std::vector<std::vector<Path>> files_;
  std::size_t begun_ = 0;
  std::atomic<bool> is_over_ = false;
  std::deque<std::unique_ptr<Task>> tasks_;  // last, so that they end first
};

}  // namespace spikemux::checkpoint
