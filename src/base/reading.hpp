// The one way to read a file or to ask about a name, outside the Disk of checkpoints and records.
//
// An error is no fact about a file. Each call here gives the file's bytes, or says that the file system knows
// no such name, or throws ReadFailure. `scripts/lint reading` keeps the ways out that blur these.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"
#include "spikemux/disk.hpp"

namespace spikemux {

/// Nothing was learned: the file may be intact, and the next try may work.
struct ReadFailure : DiskError {
  ReadFailure(std::string_view action, const Path& path, int error);
  /// The name is someone else's, so another try would end alike.
  bool is_denied() const { return error == EACCES || error == EPERM; }
  int error;
};

/// Whether a failure to create or open a name for writing is the fault of whoever chose it. Any other error,
/// known or not, is the disk's or the machine's, and another try may work.
bool shows_unfit_name(int error);

/// What `look` returns, or an empty value for a name that is someone else's.
template <class Look>
auto unless_denied(const Look& look) -> decltype(look()) try {
  return look();
} catch (const ReadFailure& failure) {
  if (!failure.is_denied()) throw;
  return {};
}

/// Empty if the name is missing, or is a link that leads nowhere.
std::optional<struct stat> examine(const Path& path);
/// The type is then not_found.
std::filesystem::file_status status_of(const Path& path);
/// Of a link itself, and not of its target.
std::filesystem::file_status link_status_of(const Path& path);

inline bool is_there(const Path& path) { return exists(status_of(path)); }
/// Also by a link that leads nowhere.
inline bool is_name_taken(const Path& path) { return exists(link_status_of(path)); }
inline bool is_a_file(const Path& path) { return is_regular_file(status_of(path)); }
inline bool is_a_folder(const Path& path) { return is_directory(status_of(path)); }
inline bool is_a_link(const Path& path) { return is_symlink(link_status_of(path)); }

/// Empty if no regular file has that name.
std::optional<std::uint64_t> size_of_file(const Path& file);
/// What a link says. Empty if there is no such link.
std::optional<Path> link_target(const Path& link);
/// Absolute and without links, as far as it exists.
Path resolved(const Path& path);

/// What a file or folder is, whatever it is called by now. All 0 if there is none.
struct Inode {
  std::uint64_t number = 0;  ///< Equal on all machines that share the file system.
  std::uint64_t device = 0;
  std::uint64_t names = 0;  ///< More than one after a copy by hard links.

  explicit Inode(const Path& path);
  /// `name` is for the message.
  Inode(const Descriptor& file, const Path& name);

  bool is(const Inode& other) const {
    return number != 0 && number == other.number && device == other.device;
  }
};

/// Keeps any new file or folder from getting that one's Inode. Closed if there is none.
Descriptor hold_open(const Path& path);

struct FolderEntry {
  Path path;
  std::filesystem::file_type type;  ///< Of a link itself.
};
/// In the order of their names. Empty if there is no such folder.
std::vector<FolderEntry> entries_of(const Path& folder);
std::vector<std::string> names_in(const Path& folder);

class FileReader {
 public:
  enum class Kinds { regular_files, streams_too };

  /// Empty if there is no such file. A folder, pipe or device in its place has no bytes.
  static std::optional<FileReader> open(const Path& file);
  /// For a name that the user gave. If the name is at fault, it throws an InputError of `complaint` and the
  /// reason.
  static FileReader open_given(const Path& file, std::string_view complaint,
                               Kinds kinds = Kinds::regular_files);

  /// When it was opened.
  std::uint64_t size() const { return size_; }
  /// Returns the number of bytes read, which is less than asked only at the file's end.
  std::size_t read(std::span<std::byte> into);
  /// The same, without moving on.
  std::size_t read_at(std::uint64_t offset, std::span<std::byte> into);
  /// From here to the file's end, or to that many bytes.
  std::string text(std::size_t most_bytes = SIZE_MAX);
  void seek(std::uint64_t offset);
  /// Closed for what has no bytes.
  const Descriptor& descriptor() const { return descriptor_; }

 private:
  explicit FileReader(Path file) : file_(std::move(file)) {}
  /// Returns the errno, or 0.
  int attach(Kinds kinds);
  std::size_t fill(std::span<std::byte> into, std::optional<std::uint64_t> offset);

  Path file_;
  Descriptor descriptor_;
  std::uint64_t size_ = 0;
  Bytes ahead_;            // for small reads
  std::size_t taken_ = 0;  // of those
};

/// Empty if there is no such file.
std::optional<std::string> read_file(const Path& file, std::size_t most_bytes = SIZE_MAX);

}  // namespace spikemux
