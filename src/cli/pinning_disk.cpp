#include "cli/pinning_disk.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "base/reading.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::cli {
namespace {

class PinnedFile final : public File {
 public:
  PinnedFile(std::unique_ptr<File> file, int folder, std::string pin)
      : file_(std::move(file)), folder_(folder), pin_(std::move(pin)) {}
  PinnedFile(const PinnedFile&) = delete;
  ~PinnedFile() override {
    file_.reset();
    unlinkat(folder_, pin_.c_str(), 0);
  }

  std::uint64_t size() override { return file_->size(); }
  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return file_->read(offset, into);
  }
  void write(std::uint64_t offset, ByteView bytes) override { file_->write(offset, bytes); }
  void sync() override { file_->sync(); }

 private:
  std::unique_ptr<File> file_;
  int folder_;
  std::string pin_;
};

class PinningDisk final : public Disk {
 public:
  // By descriptor, since the folder may be moved meanwhile.
  explicit PinningDisk(const Path& folder) : folder_(hold_open(folder)) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) return;
    const Descriptor watched(ends[0]);
    life_ = Descriptor(ends[1]);
    sweeper_ = fork();
    if (sweeper_ == 0) sweep_after(watched);
    if (sweeper_ < 0) return;
    setpgid(sweeper_, sweeper_);  // out of the reach of Ctrl-C
    mkdirat(folder_.get(), pins_.c_str(), ACCESSPERMS);
  }
  PinningDisk(const PinningDisk&) = delete;
  ~PinningDisk() override {
    life_ = {};
    if (sweeper_ > 0) waitpid(sweeper_, nullptr, 0);
  }

  std::unique_ptr<File> open(const Path& path) override {
    std::unique_ptr<File> file = disk_->open(path);
    if (!file || path.extension() != ".state") return file;
    std::string pin = fmt::format("{}/{}", pins_, ++count_);
    if (linkat(AT_FDCWD, path.c_str(), folder_.get(), pin.c_str(), 0) != 0) return file;
    return std::make_unique<PinnedFile>(std::move(file), folder_.get(), std::move(pin));
  }

  std::vector<std::string> list(const Path& folder) override { return disk_->list(folder); }
  bool is_folder(const Path& path) override { return disk_->is_folder(path); }
  std::unique_ptr<File> create(const Path& file) override { return disk_->create(file); }
  void make_folder(const Path& folder) override { disk_->make_folder(folder); }
  void rename(const Path& from, const Path& to) override { disk_->rename(from, to); }
  void remove(const Path& path) override { disk_->remove(path); }
  void sync_folder(const Path& folder) override { disk_->sync_folder(folder); }

 private:
  [[noreturn]] void sweep_after(const Descriptor& watched) {
    life_ = {};
    char nothing = 0;
    while (::read(watched.get(), &nothing, 1) != 0 && errno == EINTR) continue;
    std::error_code ignored;
    if (fchdir(folder_.get()) == 0) std::filesystem::remove_all(pins_, ignored);
    _exit(EXIT_SUCCESS);
  }

  std::unique_ptr<Disk> disk_ = make_system_disk();
  Descriptor folder_;
  std::string pins_ = fmt::format("reading-{:x}.tmp", launch::random_id());
  std::atomic<std::uint64_t> count_ = 0;
  Descriptor life_;  ///< The pipe that the sweeper watches.
  pid_t sweeper_ = -1;
};

}  // namespace

std::unique_ptr<Disk> make_pinning_disk(const Path& folder) { return std::make_unique<PinningDisk>(folder); }

}  // namespace spikemux::cli
