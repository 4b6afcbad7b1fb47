#include "base/reading.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

namespace spikemux {
namespace {

using std::filesystem::file_status;
using std::filesystem::file_type;

/// Not ESTALE, by which NFS only says that what it remembered of the name is out of date.
bool shows_absence(int error) {
  return error == ENOENT || error == ENOTDIR || error == ELOOP || error == ENAMETOOLONG;
}

std::optional<struct stat> examine(const Path& path, int (*call)(const char*, struct stat*)) {
  struct stat status {};
  if (call(path.c_str(), &status) == 0) return status;
  if (!shows_absence(errno)) throw ReadFailure("examine", path, errno);
  return {};
}

file_type type_of(mode_t mode) {
  if (S_ISREG(mode)) return file_type::regular;
  if (S_ISDIR(mode)) return file_type::directory;
  return S_ISLNK(mode) ? file_type::symlink : file_type::unknown;
}

file_status status_from(const std::optional<struct stat>& status) {
  if (!status) return file_status(file_type::not_found);
  return file_status(type_of(status->st_mode),
                     static_cast<std::filesystem::perms>(status->st_mode & ALLPERMS));
}

void take(const struct stat& status, Inode& inode) {
  inode.number = status.st_ino;
  inode.device = status.st_dev;
  inode.names = status.st_nlink;
}

}  // namespace

ReadFailure::ReadFailure(std::string_view action, const Path& path, int error)
    : DiskError(
          fmt::format("cannot {} {}: {}", action, path.string(), std::generic_category().message(error))),
      error(error) {}

std::optional<struct stat> examine(const Path& path) { return examine(path, ::stat); }

file_status status_of(const Path& path) { return status_from(examine(path, ::stat)); }

file_status link_status_of(const Path& path) { return status_from(examine(path, ::lstat)); }

std::optional<std::uint64_t> size_of_file(const Path& file) {
  const auto status = examine(file, ::stat);
  return status && S_ISREG(status->st_mode) ? std::optional<std::uint64_t>(status->st_size) : std::nullopt;
}

std::optional<Path> link_target(const Path& link) {
  if (!is_a_link(link)) return {};
  std::error_code error;
  Path target = read_symlink(link, error);
  if (error) throw ReadFailure("read the link", link, error.value());
  return target;
}

Path resolved(const Path& path) {
  std::error_code error;
  const Path whole = absolute(path, error);
  if (error) throw ReadFailure("examine", path, error.value());
  Path found = weakly_canonical(whole, error);
  if (error && !shows_absence(error.value())) throw ReadFailure("examine", path, error.value());
  return error ? whole.lexically_normal() : found;
}

Inode::Inode(const Path& path) {
  if (const auto status = examine(path, ::stat)) take(*status, *this);
}

Inode::Inode(const Descriptor& file, const Path& name) {
  struct stat status {};
  if (file && fstat(file.get(), &status) != 0) throw ReadFailure("examine", name, errno);
  take(status, *this);
}

Descriptor hold_open(const Path& path) {
  Descriptor held(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!held && !shows_absence(errno)) throw ReadFailure("open", path, errno);
  return held;
}

// The listing tells the types, which spares a network file system one request for each name.
std::vector<FolderEntry> entries_of(const Path& folder) {
  Descriptor opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!opened && shows_absence(errno)) return {};
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opened ? fdopendir(opened.get()) : nullptr, closedir);
  if (!listing) throw ReadFailure("list", folder, errno);
  opened.release();
  std::vector<FolderEntry> entries;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(listing.get());
    if (entry == nullptr && errno != 0) throw ReadFailure("list", folder, errno);
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    const Path path = folder / name;
    entries.push_back(
        {path, entry->d_type == DT_UNKNOWN ? link_status_of(path).type() : type_of(DTTOIF(entry->d_type))});
  }
  std::ranges::sort(entries, {}, &FolderEntry::path);
  return entries;
}

std::vector<std::string> names_in(const Path& folder) {
  std::vector<std::string> names;
  for (const FolderEntry& entry : entries_of(folder)) names.push_back(entry.path.filename());
  return names;
}

int FileReader::attach(Kinds kinds) {
  // Without O_NONBLOCK, a pipe would wait for a writer.
  const int flags = O_RDONLY | O_CLOEXEC | O_NOCTTY | (kinds == Kinds::regular_files ? O_NONBLOCK : 0);
  descriptor_ = Descriptor(static_cast<int>(TEMP_FAILURE_RETRY(::open(file_.c_str(), flags))));
  if (!descriptor_ && errno == EWOULDBLOCK)  // a file server's lease, which a plain open waits for
    descriptor_ =
        Descriptor(static_cast<int>(TEMP_FAILURE_RETRY(::open(file_.c_str(), flags & ~O_NONBLOCK))));
  if (!descriptor_) return errno == ENXIO ? 0 : errno;  // ENXIO: a socket
  struct stat status {};
  if (fstat(descriptor_.get(), &status) != 0) return errno;
  const bool is_stream = !S_ISREG(status.st_mode);
  if (!is_stream) size_ = status.st_size;
  if (is_stream && kinds == Kinds::regular_files) descriptor_ = {};
  return descriptor_ && S_ISDIR(status.st_mode) ? EISDIR : 0;
}

bool shows_unfit_name(int error) {
  constexpr std::array errors{EACCES, EPERM, EROFS, EEXIST, EISDIR, ENXIO, EINVAL, ETXTBSY, EOPNOTSUPP};
  return shows_absence(error) || std::ranges::count(errors, error) > 0;
}

std::optional<FileReader> FileReader::open(const Path& file) {
  FileReader reader(file);
  const int error = reader.attach(Kinds::regular_files);
  if (error == 0) return reader;
  if (!shows_absence(error)) throw ReadFailure("open", file, error);
  return {};
}

FileReader FileReader::open_given(const Path& file, std::string_view complaint, Kinds kinds) {
  FileReader reader(file);
  if (const int error = reader.attach(kinds); error != 0) {
    if (!shows_absence(error) && error != EISDIR && !ReadFailure("open", file, error).is_denied())
      throw ReadFailure("open", file, error);
    throw InputError(fmt::format("{}: {}", complaint, std::generic_category().message(error)));
  }
  if (!reader.descriptor_) throw InputError(fmt::format("{}: it is not a regular file", complaint));
  return reader;
}

std::size_t FileReader::read(std::span<std::byte> into) {
  constexpr std::size_t buffer_bytes = 8192;
  const auto take_ahead = [this](std::span<std::byte> room) {
    const std::size_t count = std::min(room.size(), ahead_.size() - taken_);
    std::ranges::copy(ByteView(ahead_).subspan(taken_, count), room.begin());
    taken_ += count;
    return count;
  };
  const std::size_t done = take_ahead(into);
  const std::span rest = into.subspan(done);
  if (rest.empty() || rest.size() >= buffer_bytes) return done + fill(rest, {});
  Bytes more(buffer_bytes);
  more.resize(fill(more, {}));
  ahead_ = std::move(more);
  taken_ = 0;
  return done + take_ahead(rest);
}

std::size_t FileReader::read_at(std::uint64_t offset, std::span<std::byte> into) {
  return fill(into, offset);
}

std::size_t FileReader::fill(std::span<std::byte> into, std::optional<std::uint64_t> offset) {
  std::size_t done = 0;
  while (descriptor_ && done < into.size()) {
    const std::span rest = into.subspan(done);
    const ssize_t count =
        offset ? ::pread(descriptor_.get(), rest.data(), rest.size(), static_cast<off_t>(*offset + done))
               : ::read(descriptor_.get(), rest.data(), rest.size());
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw ReadFailure("read", file_, errno);
    if (count == 0) break;
    done += count;
  }
  return done;
}

void FileReader::seek(std::uint64_t offset) {
  taken_ = ahead_.size();
  // No file system takes every offset, and all beyond the end are alike.
  if (descriptor_ && lseek(descriptor_.get(), static_cast<off_t>(std::min(offset, size_)), SEEK_SET) < 0)
    throw ReadFailure("read", file_, errno);
}

std::string FileReader::text(std::size_t most_bytes) {
  std::string text;
  // The size is only a hint: a file may grow, and a stream or a file of the kernel has none.
  std::size_t room = std::max<std::uint64_t>(size_ + 1, 4096);
  for (std::size_t filled = 0; filled == text.size() && filled < most_bytes; room *= 2) {
    text.resize(std::min(room, most_bytes));
    filled += read(std::as_writable_bytes(std::span(text)).subspan(filled));
    if (filled < text.size()) return std::move(text.erase(filled));
  }
  return text;
}

std::optional<std::string> read_file(const Path& file, std::size_t most_bytes) {
  // On NFS, a file that another machine replaces turns stale while it is open. Its name leads to the new one.
  for (int tries_left = 2;; --tries_left) try {
      std::optional<FileReader> reader = FileReader::open(file);
      return reader ? std::optional(reader->text(most_bytes)) : std::nullopt;
    } catch (const ReadFailure& failure) {
      if (failure.error != ESTALE || tries_left == 0) throw;
    }
}

}  // namespace spikemux
