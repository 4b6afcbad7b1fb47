// Keeps the log of a script's changes in every machine's folder, so that a saved step outlives any one disk.
#pragma once

#include "launch/folder/guards/disk_watch.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// settle() and extend() are collective. The first rank of each machine keeps its copy.
class LogCopies {
 public:
  LogCopies(Communicator& communicator, const Path& folder, DiskWatch& disk_watch);

  /// In every epoch, before the log is used: gives all machines the longest one. Throws InputError if a
  /// machine's own is not the beginning of that.
  void settle();
  /// Copies what the first rank has added and synced.
  void extend(std::uint64_t size);
  bool keeps_one() const { return keeps_; }

 private:
  void copy(Rank source, std::uint64_t first, std::uint64_t end);
  void store(std::uint64_t at, ByteView bytes);

  Communicator& communicator_;
  DiskWatch& disk_watch_;
  bool keeps_;
  Path model_folder_;
  Path file_;
  std::uint64_t intact_ = 0;  // bytes
};

}  // namespace spikemux::launch
