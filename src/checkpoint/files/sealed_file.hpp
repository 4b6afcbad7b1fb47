// The frame around every stored file: a versioned prefix, a body, and a checksummed description at the end.
#pragma once

#include <memory>
#include <string_view>

#include "checkpoint/files/description.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::checkpoint {

inline constexpr std::uint32_t format_version = 5;
inline constexpr std::uint64_t body_offset = 24;
inline constexpr std::string_view unfinished_suffix = ".tmp";

enum class FileKind : std::uint32_t { part = 1, segment = 2, summary = 3, mark = 4 };

/// A stored file is missing, unreadable or not what was written.
struct Damage : FormatError {
  Damage(const Path& path, std::string_view reason);
  Damage(Path path, const BrokenFile& error);

  /// For a reader that has no copy left to turn to.
  void throw_if_unread() const;

  Path file;
  bool is_unread = false;          ///< The disk has failed, so the file may be intact.
  std::vector<Path> further = {};  ///< Other files that have failed since.
};

/// Whether Damage came only from a file that was removed after it was listed.
bool has_vanished(Disk& disk, const Path& file);

/// For what is no longer needed. A broken one may stay, since no run could go on otherwise.
void discard(Disk& disk, const Path& path);
/// Nothing for a folder that cannot be listed; see noting_disk.hpp.
std::vector<std::string> list_unless_broken(Disk& disk, const Path& folder);

/// Whether the name cannot be looked up, time and again. Then it can be neither replaced nor removed.
bool is_broken_name(Disk& disk, const Path& path);
/// Likewise for the names in a folder. Only a look-up shows a zeroed block, which is listed as empty.
bool is_broken_folder(Disk& disk, const Path& folder);

/// For a file that was written under another digest from Simulation::connect.
[[noreturn]] void refuse_other_model(const Path& file);

/// Calls `read`, and blames any FormatError from it on `file`.
template <class Read>
auto naming_damage(const Path& file, const Read& read) {
  try {
    return read();
  } catch (const Damage&) {
    throw;
  } catch (const FormatError& error) {
    throw Damage(file, error.what());
  }
}

/// Makes a folder and its missing parents, so that they survive a power loss.
void make_durable_folder(Disk& disk, const Path& folder);

/// For a file that grows in order. Every few megabytes it begins a sync, so that the disk works while the
/// rest comes.
void write_and_sync_early(File& file, std::uint64_t offset, ByteView bytes);

/// Writes the prefix, and the encoded description after a body that ends at `body_end`. Returns the
/// file's size.
std::uint64_t seal(File& file, FileKind kind, std::uint64_t body_end, ByteView description);

class SealedFile;

/// A file that gets its name only once its content is synced. Unless published, it is removed.
class NewFile {
 public:
  /// Until then, `tag` sets it apart from another writer's.
  NewFile(Disk& disk, Path path, std::string_view tag = {});
  NewFile(const NewFile&) = delete;
  NewFile& operator=(const NewFile&) = delete;
  ~NewFile();

  File& file() { return *file_; }
  const Path& unfinished_path() const { return unfinished_; }
  /// For a sealed part of that size. It spares a file server the requests for opening it. Throws Damage.
  SealedFile read_back(std::uint64_t size) const;
  /// The name is durable once the caller has synced the folder.
  void publish();
  /// Likewise, in place of a damaged file, which may have become an empty folder.
  void replace();

 private:
  Disk& disk_;
  Path path_;
  Path unfinished_;
  std::shared_ptr<File> file_;
  bool published_ = false;
};

/// Throws Damage, or InputError for a later version of the format.
class SealedFile {
 public:
  SealedFile(Disk& disk, Path path, FileKind kind);

  const Path& path() const { return path_; }
  std::uint32_t version() const { return version_; }
  std::uint64_t body_end() const { return body_end_; }
  std::uint64_t size() const;
  Description read_description() const;
  /// Replaces `into` by a piece of the body.
  void read(std::uint64_t offset, std::uint64_t size, Bytes& into) const;
  /// Any piece of the file, unchecked.
  void read_exactly(std::uint64_t offset, std::span<std::byte> into) const;
  /// For a file that someone may have copied here.
  void sync() const { file_->sync(); }

 private:
  friend NewFile;
  SealedFile(std::shared_ptr<File> file, Path path, std::uint64_t size);
  void read_prefix(FileKind kind);
  void read_footer(std::uint64_t size);

  Path path_;
  std::shared_ptr<File> file_;
  std::uint32_t version_ = 0;
  std::uint64_t body_end_ = 0;
  std::uint64_t description_bytes_ = 0;
  Digest description_checksum_ = 0;
};

/// A file that cannot be read is passed over like a damaged one; see noting_disk.hpp.
template <class Access>
auto damage_if_broken(const Path& file, const Access& access) try {
  return access();
} catch (const BrokenFile& error) {
  throw Damage(file, error);
}

}  // namespace spikemux::checkpoint
