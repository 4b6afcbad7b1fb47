#include "launch/folder/guards/disk_watch.hpp"

#include <fmt/format.h>

namespace spikemux::launch {
namespace {

class WatchedFile final : public File {
 public:
  WatchedFile(DiskWatch& watch, Path path, std::unique_ptr<File> file)
      : watch_(watch), path_(std::move(path)), file_(std::move(file)) {}

 private:
  template <class Method, class... Arguments>
  auto call(const char* verb, Method method, Arguments... arguments) {
    return watch_.during(verb, path_, [&] { return (*file_.*method)(arguments...); });
  }

  std::uint64_t size() override {
    ++watch_.metadata_calls;
    return call("examine", &File::size);
  }
  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return call("read", &File::read, offset, into);
  }
  void write(std::uint64_t offset, ByteView bytes) override {
    watch_.written_bytes += bytes.size();
    call("write", &File::write, offset, bytes);
  }
  void bypass_cache() override { file_->bypass_cache(); }
  void begin_sync() override { call("sync", &File::begin_sync); }
  void drop_from_cache() override { file_->drop_from_cache(); }
  void sync() override {
    ++watch_.metadata_calls;
    call("sync", &File::sync);
  }

  DiskWatch& watch_;
  Path path_;
  std::unique_ptr<File> file_;
};

class WatchedDisk final : public Disk {
 public:
  WatchedDisk(DiskWatch& watch, std::unique_ptr<Disk> disk) : watch_(watch), disk_(std::move(disk)) {}

 private:
  template <class Method, class... Paths>
  auto call(const char* verb, Method method, const Path& path, const Paths&... more) {
    ++watch_.metadata_calls;
    return watch_.during(verb, path, [&] { return (*disk_.*method)(path, more...); });
  }

  std::unique_ptr<File> create(const Path& file) override {
    return watch_.watch(file, call("create", &Disk::create, file));
  }
  std::unique_ptr<File> open(const Path& file) override {
    return watch_.watch(file, call("open", &Disk::open, file));
  }
  void make_folder(const Path& folder) override { call("create", &Disk::make_folder, folder); }
  std::vector<std::string> list(const Path& folder) override { return call("list", &Disk::list, folder); }
  std::vector<std::string> list_folders(const Path& folder) override {
    return call("list", &Disk::list_folders, folder);
  }
  bool is_folder(const Path& path) override { return call("examine", &Disk::is_folder, path); }
  bool leads_elsewhere(const Path& path) override { return call("examine", &Disk::leads_elsewhere, path); }
  std::uint64_t free_bytes(const Path& folder) override { return call("examine", &Disk::free_bytes, folder); }
  std::uint64_t used_bytes(const Path& folder) override { return call("examine", &Disk::used_bytes, folder); }
  bool link(const Path& file, const Path& name) override { return call("link", &Disk::link, file, name); }
  void rename(const Path& from, const Path& to) override { call("rename", &Disk::rename, from, to); }
  void remove(const Path& path) override { call("remove", &Disk::remove, path); }
  void sync_folder(const Path& folder) override { call("sync", &Disk::sync_folder, folder); }

  DiskWatch& watch_;
  std::unique_ptr<Disk> disk_;
};

}  // namespace

std::unique_ptr<Disk> DiskWatch::watch(std::unique_ptr<Disk> disk) {
  return std::make_unique<WatchedDisk>(*this, std::move(disk));
}

std::unique_ptr<File> DiskWatch::watch(const Path& path, std::unique_ptr<File> file) {
  return file ? std::make_unique<WatchedFile>(*this, path, std::move(file)) : nullptr;
}

DiskWatch::Wait DiskWatch::longest_wait() const {
  const std::lock_guard lock(mutex_);
  if (calls_.empty()) return {};
  const Call& call = calls_.front();
  return {std::chrono::steady_clock::now() - call.began, fmt::format("{} {}", call.verb, call.path.string())};
}

}  // namespace spikemux::launch
