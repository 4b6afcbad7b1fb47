#include "launch/folder/guards/guarded_disk.hpp"

#include <atomic>
#include <chrono>

#include "launch/folder/guards/links.hpp"

namespace spikemux::launch {
namespace {

/// It lies in a folder that its own epoch has just made, after a check. No other run has a folder of that
/// name, and no other process writes a file of that name. So it can replace nothing, whenever it is written.
bool is_draft_of_part(const Path& file) { return file.native().ends_with(".state.tmp"); }

class GuardedDisk final : public Disk {
 public:
  GuardedDisk(Path folder, std::function<void()> check_folder,
              std::function<void(const DiskError&)> on_failed_creation, std::atomic<std::uint64_t>* look_ups)
      : folder_(std::move(folder)),
        check_folder_(std::move(check_folder)),
        on_failed_creation_(std::move(on_failed_creation)),
        look_ups_(look_ups) {}

  // A mark counts by its name, and this process may be paused for long between the check and the call.
  std::unique_ptr<File> create(const Path& file) override try {
    if (is_draft_of_part(file)) return checked_if_failing(file, [&] { return disk_->create(file); });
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
    if (is_draft_of_part(from)) return checked_if_failing(from, [&] { disk_->rename(from, to); });
    check(from);
    if (to.parent_path() != from.parent_path()) check(to);
    disk_->rename(from, to);
  }

  void remove(const Path& path) override {
    path.extension() == ".state" ? check_for_parts(path) : check(path);
    disk_->remove(path);
  }

  std::unique_ptr<File> open(const Path& file) override { return disk_->open(file); }
  std::vector<std::string> list(const Path& folder) override { return disk_->list(folder); }
  std::vector<std::string> list_folders(const Path& folder) override { return disk_->list_folders(folder); }
  bool is_folder(const Path& path) override { return disk_->is_folder(path); }
  bool leads_elsewhere(const Path& path) override { return disk_->leads_elsewhere(path); }
  std::uint64_t free_bytes(const Path& folder) override { return disk_->free_bytes(folder); }
  std::uint64_t used_bytes(const Path& folder) override { return disk_->used_bytes(folder); }
  void sync_folder(const Path& folder) override { disk_->sync_folder(folder); }

 private:
  /// Of the lock, the folder and the tenure.
  static constexpr int look_ups_of_a_check = 3;

  void count(std::uint64_t calls) const {
    if (look_ups_ != nullptr) *look_ups_ += calls;
  }

  void check(const Path& path) const {
    count(look_ups_of_a_check + std::ranges::distance(path.lexically_relative(folder_)) - 1);
    check_folder_();
    require_no_link(folder_, path.parent_path());
  }

  /// A save's removals come in a row, and one look at the folder serves for all.
  void check_for_parts(const Path& part) {
    const auto now = std::chrono::steady_clock::now();
    if (now - parts_checked_.load() > std::chrono::milliseconds(100)) {
      check_folder_();
      parts_checked_ = now;
      count(look_ups_of_a_check);
    }
    count(1);
    if (!is_plainly_inside(opened_folder_, part.parent_path().lexically_relative(folder_)))
      require_no_link(folder_, part.parent_path());
  }

  /// A check that fails names the cause better than the call.
  template <class Change>
  std::invoke_result_t<Change> checked_if_failing(const Path& path, const Change& change) const try {
    return change();
  } catch (const DiskError&) {
    check(path);
    throw;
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
  std::atomic<std::uint64_t>* look_ups_;
  Descriptor opened_folder_ = hold_open(folder_);
  std::atomic<std::chrono::steady_clock::time_point> parts_checked_{};
  std::unique_ptr<Disk> disk_ = make_system_disk();
};

}  // namespace

std::unique_ptr<Disk> make_guarded_disk(Path folder, std::function<void()> check_folder,
                                        std::function<void(const DiskError&)> on_failed_creation,
                                        std::atomic<std::uint64_t>* look_ups) {
  return std::make_unique<GuardedDisk>(std::move(folder), std::move(check_folder),
                                       std::move(on_failed_creation), look_ups);
}

}  // namespace spikemux::launch
