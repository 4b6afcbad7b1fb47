// A file system in memory, which keeps through a power loss only what POSIX promises.
#pragma once

#include <map>
#include <optional>

#include "simulation/network.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::simulation {

struct Inode {
  using Pointer = std::shared_ptr<Inode>;
  using Entries = std::map<std::string, Pointer>;

  /// An atomic change to a folder. Either name may be empty.
  struct Change {
    std::string removed;
    std::string added;
    Pointer inode;

    void apply_to(Entries& entries) const;
  };

  bool is_folder = false;

  Entries entries = {};
  Entries durable_entries = {};
  std::vector<Change> unsynced = {};

  Bytes content = {};
  Bytes durable_content = {};
  Computer writer = 0;
  bool sync_has_failed = false;  ///< The kernel dropped the pages, so later syncs succeed and do nothing.
  bool is_broken = false;        ///< It cannot be opened.
  std::optional<std::uint64_t> bad_sector = {};  ///< The offset of a byte that cannot be read.

  void change(Change what);
  void sync();
};

class Volume {
 public:
  /// Null if there is none. Paths are absolute.
  Inode::Pointer find(const Path& path) const;
  /// Every file in and below `folder`.
  std::vector<Path> files_in(const Path& folder) const;

  /// Of what is unsynced, nothing survives, or with `chance` some part.
  void lose_power(Chance* chance);
  /// For a shared volume: one client's unsynced content is lost.
  void lose_client(Computer computer, Chance& chance);
  /// Flips a bit in the file, cuts it short, or removes it. Some can then not even be opened.
  void spoil(const Path& file, Chance& chance);
  /// In what a read gives, until the next power loss or for good if the file is synced first.
  void flip_a_bit(const Path& file, Chance& chance);
  /// A file, or a folder with all in it.
  void remove(const Path& path);

  Volume clone() const;
  /// Copies a folder of another volume, if it is there, and syncs all.
  void import(const Volume& from, const Path& folder, const Path& to);

  std::vector<std::uint64_t> changes = {0};  ///< The log of a Script.
  Duration full_until{};
  unsigned power_losses = 0;
  /// Files may be damaged or missing, from when that was done until a recovery has mended them.
  bool is_spoilt = false;

 private:
  Inode::Pointer root_ = std::make_shared<Inode>(Inode{.is_folder = true});
};

/// What a simulated disk is about to do.
enum class DiskStep { read, write, sync_file, sync_folder, rename, remove };

/// Called before each step. It may block, and returns whether the step fails.
using DiskHook = std::function<bool(DiskStep, const char* operation, const Path&)>;

std::unique_ptr<Disk> make_disk(std::shared_ptr<Volume> volume, Computer computer, DiskHook hook);

}  // namespace spikemux::simulation
