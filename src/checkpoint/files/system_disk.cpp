#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>
#include <mutex>
#include <set>
#include <system_error>
#include <utility>

#include "base/reading.hpp"
#include "base/renaming.hpp"
#include "checkpoint/files/system_quota.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux {
namespace {

std::string describe(const char* operation, const Path& path, int error) {
  return fmt::format("cannot {} {}: {}", operation, path.string(), std::generic_category().message(error));
}

[[noreturn]] void fail(const char* operation, const Path& path, int error = errno) {
  if (error == EDQUOT) throw OverQuota(describe(operation, path, error));
  if (error == ENOENT) throw ReadFailure(operation, path, error);  // Its folder may have been removed.
  throw DiskError(describe(operation, path, error));
}

[[noreturn]] void fail_on_stored(const char* operation, const Path& path, int error = errno) {
  if (error == EDQUOT) fail(operation, path, error);  // a new name takes room too
  if (shows_broken_file(error)) throw BrokenFile(describe(operation, path, error));
  throw ReadFailure(operation, path, error);
}

template <class Call>
auto despite_signals(const Call& call) {
  auto result = call();
  while (result < 0 && errno == EINTR) result = call();
  return result;
}

int open_path(const Path& path, int flags) {
  return despite_signals([&] { return ::open(path.c_str(), flags | O_CLOEXEC, 0666); });
}

bool is_absent(int error) { return error == ENOENT || error == ENOTDIR; }

/// A name that this user cannot follow is no folder. Any other error says nothing about the name.
void require_answer(const Path& path, int error) {
  constexpr std::array answers{0, ENOENT, ENOTDIR, ELOOP, EACCES, ENAMETOOLONG};
  if (std::ranges::count(answers, error) == 0) fail_on_stored("examine", path, error);
}

/// A record may have 100,000 names, and making a path of each takes longer than reading them.
template <class Wanted>
std::vector<std::string> names_in(const Path& folder, const Wanted& wanted) {
  Descriptor opened(despite_signals(
      [&] { return ::openat(AT_FDCWD, folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC); }));
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opened ? ::fdopendir(opened.get()) : nullptr, ::closedir);
  std::vector<std::string> names;
  if (listing) opened.release();
  while (listing) {
    errno = 0;
    const dirent* const entry = ::readdir(listing.get());
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name != "." && name != ".." && wanted(*entry)) names.emplace_back(name);
  }
  if (errno != 0 && !is_absent(errno)) fail_on_stored("list", folder);
  std::sort(names.begin(), names.end());
  return names;
}

std::vector<std::string> all_names_in(const Path& folder) {
  return names_in(folder, [](const dirent&) { return true; });
}

/// A folder that is broken, or not the user's, must not stop a run that does not need it.
std::vector<std::string> list_unless_unread(const Path& folder) try {
  return all_names_in(folder);
} catch (const DiskError&) {
  return {};
}

using FileIdentity = std::pair<dev_t, ino_t>;

/// A file with several names takes its room once. Those that are `counted` take none.
std::uint64_t bytes_below(const Path& folder, std::set<FileIdentity>& counted) {
  constexpr std::uint64_t block = 4096;
  std::uint64_t sum = 0;
  for (const std::string& name : list_unless_unread(folder)) {
    struct stat status {};
    if (::lstat((folder / name).c_str(), &status) != 0) continue;
    const bool has_other_names = S_ISREG(status.st_mode) && status.st_nlink > 1;
    if (has_other_names && !counted.emplace(status.st_dev, status.st_ino).second) continue;
    sum += (status.st_size + block - 1) / block * block;
    if (S_ISDIR(status.st_mode)) sum += bytes_below(folder / name, counted);
  }
  return sum;
}

/// NFS remembers for a while that a name was missing, though another machine has made it. It asks the server
/// whenever the folder above is opened.
void look_anew_along(const Path& path) {
  Path folder = path.is_relative() ? "." : "";
  for (const Path& name : path) {
    if (const int descriptor = open_path(folder, O_RDONLY | O_DIRECTORY); descriptor >= 0)
      ::close(descriptor);
    folder /= name;
  }
}

/// Those that a disk has created, and that are still open. Their descriptors tell whether a rename has
/// worked, so it needs no look-up before it, as rename_or_error() does.
class NewFiles {
 public:
  void add(int descriptor, const Path& path) {
    const std::lock_guard lock(mutex_);
    std::erase_if(paths_, [&](const auto& each) { return each.second == path; });
    paths_[descriptor] = path;
  }

  void drop(int descriptor) {
    const std::lock_guard lock(mutex_);
    paths_.erase(descriptor);
  }

  /// A further descriptor of that file, which no longer counts as new. Closed if it did not.
  Descriptor take(const Path& path) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(paths_, [&](const auto& each) { return each.second == path; });
    return Descriptor(found == paths_.end() ? -1 : ::fcntl(paths_.extract(found).key(), F_DUPFD_CLOEXEC, 0));
  }

 private:
  std::mutex mutex_;
  std::map<int, Path> paths_;
};

class SystemFile final : public File {
 public:
  SystemFile(int descriptor, Path path, std::shared_ptr<NewFiles> new_files = {})
      : descriptor_(descriptor), path_(std::move(path)), new_files_(std::move(new_files)) {
    if (new_files_) new_files_->add(descriptor_, path_);
  }
  SystemFile(const SystemFile&) = delete;
  SystemFile& operator=(const SystemFile&) = delete;
  ~SystemFile() override {
    if (new_files_) new_files_->drop(descriptor_);
    ::close(descriptor_);
  }

  std::uint64_t size() override {
    struct stat status {};
    if (::fstat(descriptor_, &status) != 0) fail_on_stored("examine", path_);
    return status.st_size;
  }

  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    std::size_t done = 0;
    while (done < into.size()) {
      const ssize_t count = despite_signals([&] {
        return ::pread(descriptor_, into.data() + done, into.size() - done,
                       static_cast<off_t>(offset + done));
      });
      if (count < 0) fail_on_stored("read", path_);
      if (count == 0) break;
      done += count;
    }
    return done;
  }

  void write(std::uint64_t offset, ByteView bytes) override {
    if (bypasses_cache_) {
      const std::size_t written = write_directly(offset, bytes);
      offset += written;
      bytes = bytes.subspan(written);
    }
    while (!bytes.empty()) {
      const ssize_t count = despite_signals(
          [&] { return ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)); });
      if (count <= 0) fail("write", path_, count < 0 ? errno : ENOSPC);
      offset += count;
      bytes = bytes.subspan(count);
    }
  }

  // Without a flag to wait, this leaves any failure for fsync to report.
  void begin_sync() override { ::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE); }

  void bypass_cache() override { bypasses_cache_ = true; }

  void drop_from_cache() override { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

  // A failure is final: the kernel may have dropped the pages, so that a second try would wrongly succeed.
  void sync() override {
    if (flush() != 0) fail("sync", path_);
  }

  int flush() const {
    return despite_signals([&] { return ::fsync(descriptor_); });
  }

 private:
  /// Gives the bytes that it has written. After any failure, the usual way tells whether the disk is at
  /// fault.
  std::size_t write_directly(std::uint64_t offset, ByteView bytes) {
    if ((offset | bytes.size() | reinterpret_cast<std::uintptr_t>(bytes.data())) % page_bytes != 0) return 0;
    const int flags = ::fcntl(descriptor_, F_GETFL);
    ssize_t count = -1;
    if (flags >= 0 && ::fcntl(descriptor_, F_SETFL, flags | O_DIRECT) == 0) {
      count = ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (::fcntl(descriptor_, F_SETFL, flags) != 0) fail("write", path_);
    }
    bypasses_cache_ = count >= 0;
    return std::max<ssize_t>(count, 0);
  }

  int descriptor_;
  bool bypasses_cache_ = false;
  Path path_;
  std::shared_ptr<NewFiles> new_files_;
};

class SystemDisk final : public Disk {
 public:
  std::unique_ptr<File> create(const Path& file) override {
    const auto make = [&] { return open_path(file, O_RDWR | O_CREAT | O_EXCL); };
    int descriptor = make();
    if (descriptor < 0 && errno == ENOENT) {
      look_anew_along(file.parent_path());
      descriptor = make();
    }
    if (descriptor < 0) fail("create", file);
    return std::make_unique<SystemFile>(descriptor, file, new_files_);
  }

  std::unique_ptr<File> open(const Path& file) override {
    const int descriptor = open_path(file, O_RDONLY);
    if (descriptor < 0 && is_absent(errno)) return nullptr;
    if (descriptor < 0) fail_on_stored("open", file);
    return std::make_unique<SystemFile>(descriptor, file);
  }

  // Not by create_directories(), which takes a parent that it fails to examine for one that is there.
  void make_folder(const Path& folder) override {
    const auto make = [&] { return ::mkdir(folder.c_str(), 0777) == 0 ? 0 : errno; };
    int error = make();
    if (error == ENOENT && folder.has_parent_path() && folder.has_relative_path()) {
      make_folder(folder.parent_path());
      error = make();
    }
    if (error == 0 || is_folder(folder)) return;
    if (error == EUCLEAN || error == EBADMSG) fail_on_stored("create", folder, error);  // a corrupt parent
    fail("create", folder, error == EEXIST && !is_name_taken(folder) ? ENOENT : error);
  }

  std::vector<std::string> list(const Path& folder) override { return all_names_in(folder); }

  // The listing tells the kind, which spares a network file system one request for each name.
  std::vector<std::string> list_folders(const Path& folder) override {
    return names_in(folder, [&](const dirent& entry) {
      const bool tells_kind = entry.d_type != DT_UNKNOWN && entry.d_type != DT_LNK;
      return tells_kind ? entry.d_type == DT_DIR : is_folder(folder / entry.d_name);
    });
  }

  bool is_folder(const Path& path) override {
    std::error_code error;
    const bool is_folder = std::filesystem::is_directory(path, error);
    require_answer(path, error.value());
    return is_folder;
  }

  bool leads_elsewhere(const Path& path) override {
    struct statx status {};
    if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) != 0) {
      if (errno != EPERM) require_answer(path, errno);  // An old container forbids the call.
      return false;
    }
    if (!S_ISDIR(status.stx_mode)) return S_ISLNK(status.stx_mode);
    // Linux names mounts only since 5.8. Before that, those of another device still show.
    constexpr std::uint64_t mount_root = 0x2000;
    if ((status.stx_attributes_mask & mount_root) != 0) return (status.stx_attributes & mount_root) != 0;
    struct stat own {};
    struct stat parent {};
    return ::stat(path.c_str(), &own) == 0 && ::stat((path / "..").c_str(), &parent) == 0 &&
           own.st_dev != parent.st_dev;
  }

  std::uint64_t free_bytes(const Path& folder) override {
    std::error_code error;
    const std::filesystem::space_info room = space(folder, error);
    const std::uint64_t on_disk = error || room.capacity == 0 ? Disk::free_bytes(folder) : room.available;
    return std::min(on_disk, room_in_quotas(folder));
  }

  // By the sizes, since a file's blocks may show only once it is synced.
  std::uint64_t used_bytes(const Path& folder) override {
    std::set<FileIdentity> counted;
    return bytes_below(folder, counted);
  }

  bool link(const Path& file, const Path& name) override {
    return ::linkat(AT_FDCWD, file.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
  }

  void rename(const Path& from, const Path& to) override {
    const Descriptor held = new_files_->take(from);
    if (const int error = rename_or_error(from, to, held.get()); error != 0)
      fail_on_stored("rename", from, error);
  }

  void remove(const Path& path) override {
    if (::remove(path.c_str()) == 0) return;
    // EBUSY: NFS keeps a removed file under another name for as long as it is open.
    const bool harmless = is_absent(errno) || errno == ENOTEMPTY || errno == EEXIST || errno == EBUSY;
    if (!harmless) fail_on_stored("remove", path);
  }

  void sync_folder(const Path& folder) override {
    const int descriptor = open_path(folder, O_RDONLY | O_DIRECTORY);
    if (descriptor < 0 && errno == EACCES) return;  // a parent that we may only pass through
    if (descriptor < 0) fail_on_stored("open", folder);
    const SystemFile handle(descriptor, folder);
    // Some network file systems change folders synchronously, and refuse the call.
    // EROFS is no such refusal: it comes from a file system that has given up, with the changes unwritten.
    if (handle.flush() != 0 && errno != EINVAL && errno != ENOTSUP) fail("sync", folder);
  }

 private:
  std::shared_ptr<NewFiles> new_files_ = std::make_shared<NewFiles>();
};

}  // namespace

bool shows_broken_file(int error) {
  // File systems report a wrong checksum as EBADMSG, and a wrong structure as EUCLEAN. The last three are
  // for a name that has become another kind of file.
  constexpr std::array errors{EIO,     EREMOTEIO, ENODATA, EILSEQ, ESTALE,
                              EBADMSG, EUCLEAN,   ELOOP,   EISDIR, ENXIO};
  return std::ranges::count(errors, error) > 0;
}

std::unique_ptr<Disk> make_system_disk() { return std::make_unique<SystemDisk>(); }

}  // namespace spikemux
