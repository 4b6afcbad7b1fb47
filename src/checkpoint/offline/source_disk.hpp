// Whoever takes files from another folder goes on past all that cannot be read there, but past no other
// error.
#pragma once

#include "checkpoint/files/lenient_disk.hpp"
#include "checkpoint/files/noting_disk.hpp"

namespace spikemux::checkpoint {

/// Among the stored files of `source`, a folder that cannot be listed is empty and a file that cannot be read
/// is broken, whatever the error. Both are noted. All other calls are passed on as they are.
class SourceDisk final : public Disk {
 public:
  SourceDisk(Disk& disk, Path source)
      : disk_(disk), source_(std::move(source)), noting_(disk), lenient_(noting_) {}

  /// The first few errors, for the user. Empty if there was none.
  std::string unread() const { return unexamined_.empty() ? noting_.failures() : unexamined_; }

  std::unique_ptr<File> open(const Path& file) override;
  std::vector<std::string> list(const Path& folder) override;
  bool is_folder(const Path& path) override;

  std::unique_ptr<File> create(const Path& file) override { return disk_.create(file); }
  void make_folder(const Path& folder) override { disk_.make_folder(folder); }
  bool leads_elsewhere(const Path& path) override { return disk_.leads_elsewhere(path); }
  bool link(const Path& file, const Path& name) override { return disk_.link(file, name); }
  void rename(const Path& from, const Path& to) override { disk_.rename(from, to); }
  void remove(const Path& path) override { disk_.remove(path); }
  void sync_folder(const Path& folder) override { disk_.sync_folder(folder); }

 private:
  bool is_of_source(const Path& path) const;

  Disk& disk_;
  Path source_;
  NotingDisk noting_;
  LenientDisk lenient_;
  std::string unexamined_;
};

}  // namespace spikemux::checkpoint
