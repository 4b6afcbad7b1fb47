// Each lock is one byte of the file, which stays empty: one that a member holds while it enters or changes
// the folder, one byte for each member, and far behind them one for each possible command, which its members
// hold together. Last comes one for each possible folder, since a copy by hard links shares the file.
#include "launch/folder/folder_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "launch/folder/inode.hpp"
#include "launch/system/file_locks.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr LockRange change_lock{0, 1};
constexpr std::int64_t first_member = 1;
constexpr std::int64_t first_command = std::int64_t{1} << 20;
constexpr std::int64_t first_folder = std::int64_t{1} << 60;

/// The processes of a command that was just killed need a moment to go.
constexpr Duration wait_for_dying = 2s;
/// The member that holds change_lock may be copying large edge files.
constexpr Duration wait_for_change = 5min;

Path lock_file(const Path& folder) { return folder / "lock"; }

bool keep_trying(Duration limit, const std::function<bool()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (Duration pause = 200us; !attempt(); pause = std::min<Duration>(2 * pause, 50ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(pause);
  }
  return true;
}

Descriptor open_lock_file(const Path& folder) try {
  const auto disk = make_system_disk();
  if (!disk->is_folder(folder)) {
    disk->make_folder(folder);
    disk->sync_folder(folder / "..");
  }
  return open_or_create(lock_file(folder));
} catch (const DiskError& error) {
  throw InputError(error.what());
}

LockRange folder_lock(const Inode& folder) {
  return {first_folder + static_cast<std::int64_t>(folder.number % first_folder), 1};
}

}  // namespace

FolderLock::FolderLock(const Path& folder, Digest command, Rank member,
                       const std::function<void(bool)>& on_entry)
    : folder_(folder) {
  bool entered = false;
  keep_trying(wait_for_dying, [&] {
    bool is_current = false;
    for (int attempt = 0; attempt < 3 && !is_current; ++attempt) {  // the file may be replaced meanwhile
      file_ = open_lock_file(folder);
      opened_folder_ = Descriptor(open(folder.c_str(), O_PATH | O_CLOEXEC));
      with_change_lock([&] {
        is_current = holds_folder() && !leave_to_other_folder();
        entered = is_current && try_enter(command, member);
        if (entered) on_entry(alone());
      });
    }
    return entered;
  });
  if (!entered) {
    throw InputError(fmt::format("{0} is in use by a run that is still going on; see: spikemux status {0}",
                                 folder.string()));
  }
}

void FolderLock::exclusively(const std::function<void()>& change) {
  with_change_lock([&] {
    check_folder();
    change();
  });
}

void FolderLock::with_change_lock(const std::function<void()>& change) {
  if (!keep_trying(wait_for_change, [&] { return try_lock(file_, change_lock, LockMode::exclusive); })) {
    throw Fault(fmt::format("another process has been setting up {} for too long", folder_.string()));
  }
  const auto leave = [](const Descriptor* file) { unlock(*file, change_lock); };
  const std::unique_ptr<const Descriptor, decltype(leave)> inside(&file_, leave);
  forget_missing_names(folder_);
  change();
}

bool FolderLock::alone() const { return !locked_by_another(file_, {first_member, 0}); }

void FolderLock::leave() { unlock(file_, {first_member, 0}); }

// Both are kept open, so that no new file or folder can get their numbers.
bool FolderLock::holds_folder() const {
  return Inode(lock_file(folder_)).is(Inode(file_)) && Inode(folder_).is(Inode(opened_folder_));
}

void FolderLock::check_folder() const {
  if (holds_folder()) return;
  throw DiskError(fmt::format(
      "{}, or its lock, was moved or removed while the run went on; nothing more is written under that name",
      folder_.string()));
}

/// Takes the name away from a file that is also another folder's lock, unless a command holds it for this
/// folder. Those of earlier releases do not say for which.
bool FolderLock::leave_to_other_folder() {
  if (Inode(file_).names < 2) return false;
  const bool names_a_folder = locked_by_another(file_, {first_folder, 0});
  if (names_a_folder ? locked_by_another(file_, folder_lock(Inode(opened_folder_))) : !alone()) return false;
  return unlink(lock_file(folder_).c_str()) == 0;
}

bool FolderLock::try_enter(Digest command, Rank member) {
  const std::int64_t ours = first_command + 1 + static_cast<std::int64_t>(command >> 8);
  const bool another_command = locked_by_another(file_, {first_command, ours - first_command}) ||
                               locked_by_another(file_, {ours + 1, first_folder - ours - 1});
  return !another_command && try_lock(file_, {first_member + member, 1}, LockMode::exclusive) &&
         try_lock(file_, {ours, 1}, LockMode::shared) &&
         try_lock(file_, folder_lock(Inode(opened_folder_)), LockMode::shared);
}

}  // namespace spikemux::launch
