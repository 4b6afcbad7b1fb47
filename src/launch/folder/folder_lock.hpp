// DIR/lock: lets the members of one command share a folder, and keeps every other command out.
#pragma once

#include <functional>

#include "launch/system/open_files.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::launch {

/// Held until this process and all that it forked are gone.
class FolderLock {
 public:
  /// Makes the folder if it is missing. `command` is equal for all members, and `member` differs. `on_entry`
  /// runs before another member can enter, and is told whether this is the only one.
  /// Throws InputError if the folder is in use by another command, or by the same member of this one.
  FolderLock(const Path& folder, Digest command, Rank member,
             const std::function<void(bool alone)>& on_entry);

  /// Runs `change` while no other member enters or changes the folder. It sees all that they did before.
  void exclusively(const std::function<void()>& change);
  /// Meaningful inside exclusively().
  bool alone() const;
  /// Inside exclusively(): no longer counts as a member, so that the last to leave finds itself alone.
  void leave();

  /// Whether the folder's name still leads to the folder that was locked.
  bool holds_folder() const;
  /// Throws DiskError if it does not. Call it before any change outside exclusively().
  void check_folder() const;

 private:
  void with_change_lock(const std::function<void()>& change);
  bool leave_to_other_folder();
  bool try_enter(Digest command, Rank member);

  Path folder_;
  Descriptor opened_folder_;
  Descriptor file_;
};

}  // namespace spikemux::launch
