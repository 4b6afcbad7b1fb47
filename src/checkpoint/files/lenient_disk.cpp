#include "checkpoint/files/lenient_disk.hpp"

#include <utility>

namespace spikemux::checkpoint {
namespace {

template <class Read>
auto reading(const Read& read) try {
  return read();
} catch (const DiskError& error) {
  throw BrokenFile(error.what());
}

}  // namespace

template <class Change>
auto LenientDisk::changing(const Change& change) try {
  return change();
} catch (const DiskError& error) {
  if (const std::lock_guard lock(mutex_); refusal_.empty()) refusal_ = error.what();
  throw BrokenFile(error.what());
}

template <class Sync>
void LenientDisk::syncing(const Sync& sync) try {
  changing(sync);
} catch (const BrokenFile&) {  // It is noted.
}

class LenientDisk::LenientFile final : public File {
 public:
  LenientFile(LenientDisk& disk, std::unique_ptr<File> file, bool is_new)
      : disk_(disk), file_(std::move(file)), is_new_(is_new) {}

  std::uint64_t size() override {
    return reading([&] { return file_->size(); });
  }
  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return reading([&] { return file_->read(offset, into); });
  }
  void write(std::uint64_t offset, ByteView bytes) override {
    disk_.changing([&] { file_->write(offset, bytes); });
  }
  void begin_sync() override { file_->begin_sync(); }
  void bypass_cache() override { file_->bypass_cache(); }
  void sync() override {
    const auto sync = [&] { file_->sync(); };
    is_new_ ? disk_.changing(sync) : disk_.syncing(sync);
  }

 private:
  LenientDisk& disk_;
  std::unique_ptr<File> file_;
  bool is_new_;
};

std::string LenientDisk::take_refusal() {
  const std::lock_guard lock(mutex_);
  return std::exchange(refusal_, {});
}

bool LenientDisk::has_refused() {
  const std::lock_guard lock(mutex_);
  return !refusal_.empty();
}

std::unique_ptr<File> LenientDisk::create(const Path& file) {
  return std::make_unique<LenientFile>(*this, changing([&] { return disk_.create(file); }), true);
}

std::unique_ptr<File> LenientDisk::open(const Path& file) {
  std::unique_ptr<File> opened = reading([&] { return disk_.open(file); });
  return opened ? std::make_unique<LenientFile>(*this, std::move(opened), false) : nullptr;
}

void LenientDisk::make_folder(const Path& folder) {
  changing([&] { disk_.make_folder(folder); });
}

std::vector<std::string> LenientDisk::list(const Path& folder) {
  return reading([&] { return disk_.list(folder); });
}

bool LenientDisk::is_folder(const Path& path) {
  return reading([&] { return disk_.is_folder(path); });
}

void LenientDisk::rename(const Path& from, const Path& to) {
  changing([&] { disk_.rename(from, to); });
}

void LenientDisk::remove(const Path& path) {
  reading([&] { disk_.remove(path); });  // What stays costs only room.
}

void LenientDisk::sync_folder(const Path& folder) {
  syncing([&] { disk_.sync_folder(folder); });
}

}  // namespace spikemux::checkpoint
