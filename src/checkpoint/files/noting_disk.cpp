#include "checkpoint/files/noting_disk.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace spikemux::checkpoint {

template <class Read>
auto NotingDisk::noting(const Path& path, const Read& read) try {
  return read();
} catch (const DiskError& error) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(failures_, path, &Failure::path) == 0) failures_.push_back({path, error.what()});
  throw;
}

class NotingDisk::NotingFile final : public File {
 public:
  NotingFile(NotingDisk& disk, Path path, std::unique_ptr<File> file)
      : disk_(disk), path_(std::move(path)), file_(std::move(file)) {}

  std::uint64_t size() override {
    return disk_.noting(path_, [&] { return file_->size(); });
  }
  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return disk_.noting(path_, [&] { return file_->read(offset, into); });
  }
  void write(std::uint64_t offset, ByteView bytes) override { file_->write(offset, bytes); }
  void drop_from_cache() override { file_->drop_from_cache(); }
  void sync() override { file_->sync(); }

 private:
  NotingDisk& disk_;
  Path path_;
  std::unique_ptr<File> file_;
};

std::unique_ptr<File> NotingDisk::open(const Path& file) {
  std::unique_ptr<File> opened = noting(file, [&] { return disk_.open(file); });
  return opened ? std::make_unique<NotingFile>(*this, file, std::move(opened)) : nullptr;
}

std::vector<std::string> NotingDisk::list(const Path& folder) {
  return noting(folder, [&] { return disk_.list(folder); });
}

std::string NotingDisk::failures(const Filter& wanted) const {
  constexpr std::size_t most_named = 3;
  const std::lock_guard lock(mutex_);
  std::vector<std::string_view> errors;
  for (const auto& [path, error] : failures_) {
    if (errors.size() < most_named && (!wanted || wanted(path))) errors.emplace_back(error);
  }
  return fmt::to_string(fmt::join(errors, "; "));
}

void NotingDisk::require_no_failure(const Filter& wanted) const {
  if (const std::string errors = failures(wanted); !errors.empty()) throw BrokenFile(errors);
}

void NotingDisk::forget_all_but(const Filter& kept) {
  const std::lock_guard lock(mutex_);
  std::erase_if(failures_, [&](const Failure& each) { return !kept(each.path); });
}

}  // namespace spikemux::checkpoint
