// For files that the run can do without. Whatever goes wrong with one counts as a broken file, which surveys
// and transfers pass over, so it stops no process in the middle of a collective.
#pragma once

#include <mutex>

#include "spikemux/disk.hpp"

namespace spikemux::checkpoint {

/// Each DiskError becomes a BrokenFile. Syncing what it has not written throws nothing, and counts as a
/// refusal.
class LenientDisk final : public Disk {
 public:
  explicit LenientDisk(Disk& disk) : disk_(disk) {}

  /// The first error of a change or a sync since the last call. Empty if there was none.
  std::string take_refusal();
  bool has_refused();

  std::unique_ptr<File> create(const Path& file) override;
  std::unique_ptr<File> open(const Path& file) override;
  void make_folder(const Path& folder) override;
  std::vector<std::string> list(const Path& folder) override;
  bool is_folder(const Path& path) override;
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override;
  void sync_folder(const Path& folder) override;

  std::uint64_t free_bytes(const Path& folder) override { return disk_.free_bytes(folder); }
  bool link(const Path& file, const Path& name) override { return disk_.link(file, name); }

 private:
  class LenientFile;

  template <class Change>
  auto changing(const Change& change);
  template <class Sync>
  void syncing(const Sync& sync);

  Disk& disk_;
  std::mutex mutex_;
  std::string refusal_;
};

}  // namespace spikemux::checkpoint
