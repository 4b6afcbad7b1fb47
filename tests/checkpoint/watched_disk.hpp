// The system's disk, with a hook before every operation that makes or changes a file.
#pragma once

#include <functional>
#include <string_view>

#include "spikemux/disk.hpp"

namespace spikemux::test {

class WatchedDisk final : public Disk {
 public:
  using Hook = std::function<void(std::string_view operation, const Path& path)>;
  explicit WatchedDisk(Hook hook) : hook_(std::move(hook)) {}

  /// Such a file or folder, and all in it, can no longer be reached.
  std::function<bool(const Path&)> is_broken = [](const Path&) { return false; };

  std::function<void(const Path&)> before_removal = [](const Path&) {};

  std::function<void(const Path&)> before_new_folder = [](const Path&) {};

  bool can_link = true;

  /// Before each opening and listing, and with `counts_reads` before each read.
  std::function<void(const Path&)> before_read = [](const Path&) {};

  bool counts_reads = false;
  std::atomic<int> reads = 0;

  std::function<void()> before_list = [] {};

  /// May change what a listing gives.
  std::function<void(std::vector<std::string>&)> after_list = [](std::vector<std::string>&) {};

  std::unique_ptr<File> create(const Path& file) override {
    hook_("create", file);
    return std::make_unique<WatchedFile>(disk_->create(file), file, *this);
  }
  void rename(const Path& from, const Path& to) override {
    hook_("rename", from);
    disk_->rename(reach(from), reach(to));
  }
  void sync_folder(const Path& folder) override { hook_("sync_folder", folder); }

  std::unique_ptr<File> open(const Path& file) override {
    before_read(file);
    std::unique_ptr<File> opened = disk_->open(reach(file));
    if (opened && counts_reads) return std::make_unique<WatchedFile>(std::move(opened), file, *this);
    return opened;
  }
  void make_folder(const Path& folder) override {
    before_new_folder(folder);
    disk_->make_folder(reach(folder));
  }
  std::vector<std::string> list(const Path& folder) override {
    before_list();
    before_read(folder);
    std::vector<std::string> names = disk_->list(reach(folder));
    after_list(names);
    return names;
  }
  std::vector<std::string> list_folders(const Path& folder) override { return disk_->list_folders(folder); }
  bool is_folder(const Path& path) override { return disk_->is_folder(reach(path)); }
  bool leads_elsewhere(const Path& path) override { return disk_->leads_elsewhere(reach(path)); }
  bool link(const Path& file, const Path& name) override { return can_link && disk_->link(file, name); }
  void remove(const Path& path) override {
    before_removal(path);
    disk_->remove(reach(path));
  }

  std::uint64_t free_bytes(const Path& /*folder*/) override {
    ++measurements;
    return room;
  }

  std::atomic<int> measurements = 0;
  std::uint64_t room = ~std::uint64_t{0};

 private:
  /// Syncs are left out: these tests cut no power, and should not depend on the speed of the disk.
  class WatchedFile final : public File {
   public:
    WatchedFile(std::unique_ptr<File> file, Path path, WatchedDisk& disk)
        : file_(std::move(file)), path_(std::move(path)), disk_(disk) {}

    std::uint64_t size() override { return file_->size(); }
    std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
      ++disk_.reads;
      disk_.before_read(path_);
      return file_->read(offset, into);
    }
    void write(std::uint64_t offset, ByteView bytes) override {
      disk_.hook_("write", path_);
      file_->write(offset, bytes);
    }
    void sync() override { disk_.hook_("sync", path_); }

   private:
    std::unique_ptr<File> file_;
    Path path_;
    WatchedDisk& disk_;
  };

  const Path& reach(const Path& path) const {
    if (is_broken(path) || is_broken(path.parent_path())) throw BrokenFile("cannot reach " + path.string());
    return path;
  }

  std::unique_ptr<Disk> disk_ = make_system_disk();
  Hook hook_;
};

}  // namespace spikemux::test
