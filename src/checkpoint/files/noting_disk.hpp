// A file that cannot be read is passed over like a damaged one, since a copy may stand in for it. But it may
// be intact. So whoever is about to conclude that something is lost first asks whether any read has failed.
#pragma once

#include <functional>
#include <mutex>

#include "spikemux/disk.hpp"

namespace spikemux::checkpoint {

/// Passes all calls on, and notes each failure to open, read or list.
class NotingDisk final : public Disk {
 public:
  using Filter = std::function<bool(const Path&)>;

  explicit NotingDisk(Disk& disk) : disk_(disk) {}

  /// The first few errors on the paths that are `wanted`, for the user. Empty if there was none.
  std::string failures(const Filter& wanted = {}) const;
  /// Throws them as a BrokenFile.
  void require_no_failure(const Filter& wanted = {}) const;
  void forget_all_but(const Filter& kept);

  std::unique_ptr<File> open(const Path& file) override;
  std::vector<std::string> list(const Path& folder) override;

  std::unique_ptr<File> create(const Path& file) override { return disk_.create(file); }
  void make_folder(const Path& folder) override { disk_.make_folder(folder); }
  bool is_folder(const Path& path) override { return disk_.is_folder(path); }
  bool leads_elsewhere(const Path& path) override { return disk_.leads_elsewhere(path); }
  std::uint64_t free_bytes(const Path& folder) override { return disk_.free_bytes(folder); }
  std::uint64_t used_bytes(const Path& folder) override { return disk_.used_bytes(folder); }
  bool link(const Path& file, const Path& name) override { return disk_.link(file, name); }
  void rename(const Path& from, const Path& to) override { disk_.rename(from, to); }
  void remove(const Path& path) override { disk_.remove(path); }
  void sync_folder(const Path& folder) override { disk_.sync_folder(folder); }

 private:
  class NotingFile;

  struct Failure {
    Path path;
    std::string error;
  };

  template <class Read>
  auto noting(const Path& path, const Read& read);

  Disk& disk_;
  mutable std::mutex mutex_;
  std::vector<Failure> failures_;  // one for each path
};

}  // namespace spikemux::checkpoint
