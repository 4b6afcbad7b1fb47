#include "launch/folder/guards/guarded_disk.hpp"

#include "launch/folder/guards/links.hpp"

namespace spikemux::launch {
namespace {

class GuardedDisk final : public Disk {
 public:
  GuardedDisk(Path folder, std::function<void()> check_folder,
              std::function<void(const DiskError&)> on_failed_creation)
      : folder_(std::move(folder)),
        check_folder_(std::move(check_folder)),
        on_failed_creation_(std::move(on_failed_creation)) {}

  // A mark counts by its name, and this process may be paused for long between the check and the call.
  std::unique_ptr<File> create(const Path& file) override try {
    check(file);
    auto created = disk_->create(file);
    undo_if_misplaced(file);
    return created;
  } catch (const DiskError& error) {
    if (on_failed_creation_) on_failed_creation_(error);
    throw;
  }

  void make_folder(const Path& folder) override try {
    if (disk_->is_folder(folder)) return;
    check(folder);
    disk_->make_folder(folder);
    undo_if_misplaced(folder);
  } catch (const DiskError& error) {
    if (on_failed_creation_) on_failed_creation_(error);
    throw;
  }

  bool link(const Path& file, const Path& name) override {
    check(name);
    return disk_->link(file, name);
  }

  void rename(const Path& from, const Path& to) override {
    check(from);
    if (to.parent_path() != from.parent_path()) check(to);
    disk_->rename(from, to);
  }

  void remove(const Path& path) override {
    check(path);
    disk_->remove(path);
  }

  std::unique_ptr<File> open(const Path& file) override { return disk_->open(file); }
  std::vector<std::string> list(const Path& folder) override { return disk_->list(folder); }
  std::vector<std::string> list_folders(const Path& folder) override { return disk_->list_folders(folder); }
  bool is_folder(const Path& path) override { return disk_->is_folder(path); }
  bool leads_elsewhere(const Path& path) override { return disk_->leads_elsewhere(path); }
  std::uint64_t identity(const Path& path) override { return disk_->identity(path); }
  std::uint64_t free_bytes(const Path& folder) override { return disk_->free_bytes(folder); }
  std::uint64_t used_bytes(const Path& folder) override { return disk_->used_bytes(folder); }
  void sync_folder(const Path& folder) override { disk_->sync_folder(folder); }

 private:
  void check(const Path& path) const {
    check_folder_();
    require_no_link(folder_, path.parent_path());
  }

  void undo_if_misplaced(const Path& made) const try { check(made); } catch (const DiskError& error) {
    // If the check has only failed, another rank may be about to write in a new folder.
    const bool is_shown = dynamic_cast<const Misplaced*>(&error) != nullptr;
    if (!disk_->is_folder(made) || (is_shown && disk_->list(made).empty())) disk_->remove(made);
    throw;
  }

  Path folder_;
  std::function<void()> check_folder_;
  std::function<void(const DiskError&)> on_failed_creation_;
  std::unique_ptr<Disk> disk_ = make_system_disk();
};

}  // namespace

std::unique_ptr<Disk> make_guarded_disk(Path folder, std::function<void()> check_folder,
                                        std::function<void(const DiskError&)> on_failed_creation) {
  return std::make_unique<GuardedDisk>(std::move(folder), std::move(check_folder),
                                       std::move(on_failed_creation));
}

}  // namespace spikemux::launch
