// DIR/lock: lets the members of one command share a folder, and keeps every other command out.
#pragma once

#include <functional>
#include <optional>

#include "base/reading.hpp"
#include "launch/folder/guards/tenure.hpp"
#include "launch/system/file_locks.hpp"
#include "launch/system/open_files.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Held until this process and all that it forked are gone.
class FolderLock {
 public:
  /// How to wait for a member that enters or changes the folder. Beyond a limit, the wait throws Fault.
  struct Patience {
    Duration with_silent = std::chrono::minutes(5);
    Duration with_busy = std::chrono::hours(1);
    const char* member_word = "member";
    bool speaks = true;
    /// Whether another command gets `with_silent` to end, since it may be this one's last attempt.
    bool outwaits_commands = false;
  };

  /// What every member does to the folder.
  enum class Task { entering, storing_options };
  /// Once one member has done a task, the others *follow* it side by side, and not one at a time.
  struct Following {
    Task task;
    /// Whether the task would now change only this member's own files. Asked while nothing else changes.
    std::function<bool()> can_follow;
  };

  /// Makes the folder if it is missing. `command` is equal for all members, and `member` differs. `on_entry`
  /// runs before another member can enter, unless both follow.
  /// Throws InputError if the folder is in use by another command, or by the same member of this one.
  FolderLock(const Path& folder, Digest command, Rank member,
             const std::function<void(FolderLock&)>& on_entry, const Patience& patience,
             const std::function<bool()>& can_follow = {});

  /// Runs `change` unless a command is in the folder. One that comes meanwhile waits for it.
  static void if_unused(const Path& folder, const Patience& patience, const std::function<void()>& change);

  /// Inside `on_entry`, before it changes the folder or relies on what that holds. From then on, a process
  /// that has lost its locks to this one can change nothing.
  void begin_tenure();

  /// Once all members have entered: keeps out a later command that has the same digest.
  void close();

  /// Runs `change` while no other member enters or changes the folder. It sees all that they did before.
  /// Throws DiskError if one of the run's folders has become a link.
  void exclusively(const std::function<void()>& change, const Following& following = {});
  /// Meaningful inside exclusively().
  bool alone() const;
  /// Inside exclusively(): no longer counts as a member, so that the last to leave finds itself alone.
  void leave();

  /// Whether the folder's name still leads to the folder that was locked.
  bool holds_folder() const;
  /// False also if the disk does not tell.
  bool has_lost_folder() const;
  /// Throws DiskError if it does not, or if a later process has the place. Call it before any change outside
  /// exclusively().
  void check_folder() const;

 private:
  FolderLock(Path folder, Rank member, const Patience& patience);
  void open_and_lock(const std::function<void()>& change, const Following& following);
  LockMode mode() const;
  void await_change_lock(const Following& following);
  void with_change_lock(const std::function<void()>& change, const Following& following);
  bool leave_to_other_folder();
  bool try_enter();

  Path folder_;
  Rank member_;
  Patience patience_;
  Descriptor opened_folder_;
  Descriptor file_;
  std::optional<Inode> file_inode_;
  std::optional<Inode> folder_inode_;
  bool follows_ = false;
  Digest command_ = 0;
  std::optional<Tenure> tenure_;
};

/// Whether any command holds the lock of `folder`.
bool is_in_use(const Path& folder);

/// Tells whether a member holds the lock of `folder` at the moment. The caller must be one of them.
std::function<bool(Rank member)> members_in(const Path& folder);

}  // namespace spikemux::launch
