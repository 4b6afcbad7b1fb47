// The library's Disk on a Volume.
#include "simulation/volume.hpp"

namespace spikemux::simulation {
namespace {

[[noreturn]] void fail(const char* operation, const Path& path, const char* cause) {
  throw DiskError(fmt::format("cannot {} {}: {}", operation, path.string(), cause));
}

void begin(const DiskHook& hook, DiskStep step, const char* operation, const Path& path) {
  if (hook && hook(step, operation, path)) fail(operation, path, "a simulated failure");
}

class SimulatedFile final : public File {
 public:
  SimulatedFile(Inode::Pointer inode, Path path, const DiskHook& hook)
      : inode_(std::move(inode)), path_(std::move(path)), hook_(hook) {}

  std::uint64_t size() override { return inode_->content.size(); }

  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    begin(hook_, DiskStep::read, "read", path_);
    const ByteView rest = ByteView(inode_->content).subspan(std::min(offset, size()));
    const std::size_t count = std::min(into.size(), rest.size());
    if (inode_->bad_sector >= offset && inode_->bad_sector < offset + count)
      throw BrokenFile(fmt::format("cannot read {}: a bad sector", path_.string()));
    std::copy_n(rest.begin(), count, into.begin());
    return count;
  }

  void write(std::uint64_t offset, ByteView bytes) override {
    begin(hook_, DiskStep::write, "write", path_);
    if (bytes.empty()) return;
    inode_->content.resize(std::max(size(), offset + bytes.size()));
    std::memcpy(inode_->content.data() + offset, bytes.data(), bytes.size());
  }

  void sync() override {
    try {
      begin(hook_, DiskStep::sync_file, "sync", path_);
    } catch (const DiskError&) {
      inode_->sync_has_failed = true;
      throw;
    }
    inode_->sync();
  }

 private:
  Inode::Pointer inode_;
  Path path_;
  const DiskHook& hook_;
};

class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(std::shared_ptr<Volume> volume, Computer computer, DiskHook hook)
      : volume_(std::move(volume)), computer_(computer), hook_(std::move(hook)) {}

  std::unique_ptr<File> create(const Path& file) override {
    begin(hook_, DiskStep::write, "create", file);
    if (volume_->find(file)) fail("create", file, "it exists");
    const auto inode = std::make_shared<Inode>(Inode{.writer = computer_});
    folder_at(file.parent_path(), "create a file in").change({{}, file.filename(), inode});
    return std::make_unique<SimulatedFile>(inode, file, hook_);
  }

  std::unique_ptr<File> open(const Path& file) override {
    begin(hook_, DiskStep::read, "open", file);
    const Inode::Pointer inode = volume_->find(file);
    if (inode && inode->is_broken)
      throw BrokenFile(fmt::format("cannot open {}: a broken inode", file.string()));
    return inode ? std::make_unique<SimulatedFile>(inode, file, hook_) : nullptr;
  }

  void make_folder(const Path& folder) override {
    begin(hook_, DiskStep::write, "make", folder);
    Path path;
    for (const Path& name : folder) {
      if (volume_->find(path /= name)) continue;
      folder_at(path.parent_path(), "make a folder in")
          .change({{}, name, std::make_shared<Inode>(Inode{.is_folder = true})});
    }
  }

  std::vector<std::string> list(const Path& folder) override {
    begin(hook_, DiskStep::read, "list", folder);
    std::vector<std::string> names;
    if (const Inode::Pointer inode = volume_->find(folder)) {
      for (const auto& entry : inode->entries) names.push_back(entry.first);
    }
    return names;
  }

  bool is_folder(const Path& path) override {
    const Inode::Pointer inode = volume_->find(path);
    return inode && inode->is_folder;
  }

  void rename(const Path& from, const Path& to) override {
    begin(hook_, DiskStep::rename, "rename", from);
    const Inode::Pointer inode = volume_->find(from);
    if (!inode) fail("rename", from, "no such file");
    if (from.parent_path() != to.parent_path()) throw UsageError("only renames in one folder are simulated");
    folder_at(to.parent_path(), "rename in").change({from.filename(), to.filename(), inode});
  }

  void remove(const Path& path) override {
    begin(hook_, DiskStep::remove, "remove", path);
    const Inode::Pointer inode = volume_->find(path);
    if (!inode || !inode->entries.empty()) return;
    folder_at(path.parent_path(), "remove from").change({path.filename(), {}, nullptr});
  }

  void sync_folder(const Path& folder) override {
    begin(hook_, DiskStep::sync_folder, "sync", folder);
    folder_at(folder, "sync").sync();
  }

 private:
  Inode& folder_at(const Path& path, const char* operation) {
    if (!is_folder(path)) fail(operation, path, "no such folder");
    return *volume_->find(path);
  }

  std::shared_ptr<Volume> volume_;
  Computer computer_;
  DiskHook hook_;
};

}  // namespace

std::unique_ptr<Disk> make_disk(std::shared_ptr<Volume> volume, Computer computer, DiskHook hook) {
  return std::make_unique<SimulatedDisk>(std::move(volume), computer, std::move(hook));
}

}  // namespace spikemux::simulation
