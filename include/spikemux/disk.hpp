// The file operations that durability rests on, behind one seam so that tests can lose unsynced writes.
// All are safe to call from several threads, and throw DiskError on failure.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "spikemux/bytes.hpp"
#include "spikemux/errors.hpp"

namespace spikemux {

using Path = std::filesystem::path;

/// The message names the operation, the path and the system's reason.
struct DiskError : Fault {
  using Fault::Fault;
};

/// A file or folder cannot be opened, read, listed, renamed or removed because it is broken. A lack of
/// descriptors, memory or permission says nothing about the file, and is a plain DiskError.
struct BrokenFile : DiskError {
  using DiskError::DiskError;
};

/// A quota or the run's budget allows no more, though the disk may have room.
struct OverQuota : DiskError {
  using DiskError::DiskError;
};

/// Whether that `errno` of such an operation makes a BrokenFile.
bool shows_broken_file(int error);

class File {
 public:
  virtual ~File() = default;
  virtual std::uint64_t size() = 0;
  /// Returns the number of bytes read, which is less than asked only at the file's end.
  virtual std::size_t read(std::uint64_t offset, std::span<std::byte> into) = 0;
  virtual void write(std::uint64_t offset, ByteView bytes) = 0;
  /// Lets the disk begin on what was written, so that sync() has less to wait for. Never fails.
  virtual void begin_sync() {}
  /// Lets later writes of whole pages go straight to the disk, if it can. They must come one at a time, and
  /// from memory that is aligned to pages too. Never fails.
  virtual void bypass_cache() {}
  /// Lets the next read come from the disk itself, if it can. Never fails.
  virtual void drop_from_cache() {}
  /// Makes the content durable. The file's name needs Disk::sync_folder.
  virtual void sync() = 0;
};

class Disk {
 public:
  virtual ~Disk() = default;
  /// A new file for writing and reading. Fails if the name exists.
  virtual std::unique_ptr<File> create(const Path& file) = 0;
  /// For reading. Null if there is no such file.
  virtual std::unique_ptr<File> open(const Path& file) = 0;
  /// Also the missing parents.
  virtual void make_folder(const Path& folder) = 0;
  /// The names in a folder, sorted. Empty if there is no such folder.
  virtual std::vector<std::string> list(const Path& folder) = 0;
  virtual bool is_folder(const Path& path) = 0;
  /// Those of list() that are folders.
  virtual std::vector<std::string> list_folders(const Path& folder) {
    std::vector<std::string> names = list(folder);
    std::erase_if(names, [&](const std::string& name) { return !is_folder(folder / name); });
    return names;
  }
  /// Whether that name leads out of the folder that holds it, as a symbolic link or a mount does.
  virtual bool leads_elsewhere(const Path& /*path*/) { return false; }
  /// What the user may yet write in a folder. The largest number if the disk does not tell.
  virtual std::uint64_t free_bytes(const Path& /*folder*/) { return ~std::uint64_t{0}; }
  /// What all files in a folder and below it take. Only a run with a budget asks.
  virtual std::uint64_t used_bytes(const Path& folder) {
    std::uint64_t sum = 0;
    for (const std::string& name : list(folder)) {
      if (is_folder(folder / name)) {
        sum += used_bytes(folder / name);
      } else if (const std::unique_ptr<File> file = open(folder / name)) {
        sum += file->size();
      }
    }
    return sum;
  }
  /// Gives a file a second name, which must be free. False if the disk cannot do that.
  virtual bool link(const Path& /*file*/, const Path& /*name*/) { return false; }
  /// Atomic, and replaces `to`.
  virtual void rename(const Path& from, const Path& to) = 0;
  /// A file or an empty folder. Does nothing if it is gone already, or if the folder is not empty.
  virtual void remove(const Path& path) = 0;
  /// Makes the creations, renames and removals in a folder durable.
  virtual void sync_folder(const Path& folder) = 0;
};

std::unique_ptr<Disk> make_system_disk();

}  // namespace spikemux
