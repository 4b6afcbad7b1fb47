#include "cli/copying_disk.hpp"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/sysinfo.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <utility>

#include "base/descriptor.hpp"
#include "base/reading.hpp"
#include "launch/status/console.hpp"
#include "simulator/model/temporary_folder.hpp"

namespace spikemux::cli {
namespace {

constexpr std::size_t piece_bytes = 4 << 20;

/// Half of what is free, since the run may need the same disk, or the memory in which a tmpfs lies.
std::uint64_t room_in(Disk& disk, const Path& folder) {
  std::uint64_t free = disk.free_bytes(folder);
  struct statfs kind {};
  struct sysinfo memory {};
  if (statfs(folder.c_str(), &kind) == 0 && kind.f_type == TMPFS_MAGIC && sysinfo(&memory) == 0)
    free = std::min(free, std::uint64_t{memory.freeram} * memory.mem_unit);
  return free / 2;
}

struct NoRoom : Fault {
  using Fault::Fault;
};

/// A file without a name, which goes with this process however that ends.
class Store {
 public:
  explicit Store(Disk& disk) {
    std::string name = sim::temporary_folder() / "spikemux-XXXXXX";
    descriptor_ = Descriptor(mkstemp(name.data()));
    if (!descriptor_) throw NoRoom(std::strerror(errno));
    file_ = disk.open(name);
    disk.remove(name);
    if (!file_) throw NoRoom(std::strerror(ENOENT));
  }

  void append(ByteView bytes) {
    while (!bytes.empty()) {
      const ssize_t written = ::write(descriptor_.get(), bytes.data(), bytes.size());
      if (written < 0) throw NoRoom(std::strerror(errno));
      bytes = bytes.subspan(static_cast<std::size_t>(written));
    }
  }

  File& file() { return *file_; }

 private:
  Descriptor descriptor_;
  std::unique_ptr<File> file_;
};

/// A run's file, or its copy.
class Content {
 public:
  Content(Path path, std::unique_ptr<File> file) : path_(std::move(path)), original_(std::move(file)) {}

  std::uint64_t size() const { return original_ ? original_->size() : size_; }

  std::size_t read(std::uint64_t offset, std::span<std::byte> into) const {
    if (original_) return original_->read(offset, into);
    const std::uint64_t left = size_ - std::min(size_, offset);
    return store_->file().read(start_ + offset, into.first(std::min<std::uint64_t>(into.size(), left)));
  }

  /// A broken file stays as it is, so that its reader can turn to the run's other copy.
  void move_to(const std::shared_ptr<Store>& store) {
    start_ = store->file().size();
    Bytes piece(piece_bytes);
    for (std::size_t count = piece_bytes; count == piece_bytes; size_ += count) {
      try {
        count = original_->read(size_, piece);
      } catch (const DiskError&) {
        if (!is_there(path_)) throw;
        return;
      }
      store->append(ByteView(piece).first(count));
    }
    store_ = store;
    original_.reset();
  }

 private:
  Path path_;
  std::unique_ptr<File> original_;
  std::shared_ptr<Store> store_;
  std::uint64_t start_ = 0;
  std::uint64_t size_ = 0;
};

class ReadFile final : public File {
 public:
  explicit ReadFile(std::shared_ptr<Content> content) : content_(std::move(content)) {}

  std::uint64_t size() override { return content_->size(); }
  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return content_->read(offset, into);
  }
  void write(std::uint64_t /*offset*/, ByteView /*bytes*/) override {
    throw UsageError("the file was opened for reading");
  }
  void sync() override {}

 private:
  std::shared_ptr<Content> content_;
};

class SystemCopyingDisk final : public CopyingDisk {
 public:
  void copy_open_files() override try {
    std::vector<std::shared_ptr<Content>> open;
    std::uint64_t bytes = 0;
    for (const std::weak_ptr<Content>& each : std::exchange(opened_, {})) {
      if (std::shared_ptr<Content> content = each.lock())
        bytes += open.emplace_back(std::move(content))->size();
    }
    const auto store = std::make_shared<Store>(*disk_);
    if (bytes > room_in(*disk_, sim::temporary_folder()))
      throw NoRoom(fmt::format("its {} bytes would take more than half of the free room", bytes));
    for (const std::shared_ptr<Content>& content : open) content->move_to(store);
  } catch (const NoRoom& error) {
    launch::say(
        fmt::format("cannot copy the checkpoint to {}: {}; reading it in place, which keeps its room from a "
                    "live run, and "
                    "may fail on NFS; to avoid that, set TMPDIR to a larger folder",
                    sim::temporary_folder().string(), error.what()));
  }

  std::unique_ptr<File> open(const Path& path) override {
    std::unique_ptr<File> file = disk_->open(path);
    if (!file) return file;
    auto content = std::make_shared<Content>(path, std::move(file));
    const std::lock_guard lock(mutex_);
    // The last ones are mostly closed again, so this keeps the list to about the open files.
    while (!opened_.empty() && opened_.back().expired()) opened_.pop_back();
    opened_.push_back(content);
    return std::make_unique<ReadFile>(std::move(content));
  }

  std::vector<std::string> list(const Path& folder) override { return disk_->list(folder); }
  bool is_folder(const Path& path) override { return disk_->is_folder(path); }
  std::unique_ptr<File> create(const Path& file) override { return disk_->create(file); }
  void make_folder(const Path& folder) override { disk_->make_folder(folder); }
  void rename(const Path& from, const Path& to) override { disk_->rename(from, to); }
  void remove(const Path& path) override { disk_->remove(path); }
  void sync_folder(const Path& folder) override { disk_->sync_folder(folder); }

 private:
  std::unique_ptr<Disk> disk_ = make_system_disk();
  std::mutex mutex_;
  std::vector<std::weak_ptr<Content>> opened_;
};

}  // namespace

std::unique_ptr<CopyingDisk> make_copying_disk() { return std::make_unique<SystemCopyingDisk>(); }

}  // namespace spikemux::cli
