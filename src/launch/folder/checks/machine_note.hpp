// What a machine remembers of a run until it reboots, in /dev/shm. A snapshot of a disk keeps every inode and
// time, so only something that is on no disk can show that it was put back.
//
// Each user has notes of their own. One that anybody else could have written counts as missing.
#pragma once

#include "launch/folder/files/host_options.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// Differs for any copy of the folder.
Digest identity_of(const Path& folder, std::uint64_t run = 0);

class MachineNote {
 public:
  struct Memory {
    Epoch begun = 0;                   ///< See MemberState. It is at least the folder's epoch.
    std::optional<Duration> age = {};  ///< Of the note.
    /// The machine has last worked in this very folder, and that has lost no epoch since.
    bool is_folder_current = false;
  };

  MachineNote(Path folder, const HostOptions& host_options, std::uint64_t run);

  /// `in_folder` is the epoch of the folder's mark.
  Memory recall(Epoch in_folder) const;
  /// Touches no disk, and forgets everything if it fails.
  void write(Epoch begun, Epoch in_folder) const;

  /// A further note, which outlasts the loss of the folder. Call it before any disk has a mark of the
  /// meeting, but after all folders have noted it, so that they can stand in for machines that have not yet.
  void write_meeting(const Meeting& meeting) const;
  /// Likewise, for MachineMemory.
  void write_save(Step step) const;
  Recollection recollect() const;

  /// Further notes, of Manifest::barred_secrets. A folder that is lost or put back forgets those.
  void bar(const SecretTraces& secrets) const;
  /// Whether a folder in which this machine joined that meeting, or a later one under the same path, has
  /// barred `secret` since. A backup that was tried elsewhere bars nothing for the run itself.
  bool has_barred(const SecretTraces& secret, std::uint64_t meeting) const;

  /// A further note, for VoteNote. A write that fails removes it.
  Bytes read_votes() const;
  void remove_votes() const;
  void write_votes(std::size_t offset, ByteView bytes) const;

 private:
  /// Empty if the folder of that time, or the run on this machine, has since gone on in any other way.
  Recollection recall_meeting() const;

  Path folder_;
  std::uint64_t run_;
  Machine index_;
  bool has_list_;
  Digest identity_;  // of the folder
  Digest place_;     // names its past
  Digest path_;      // names the past of all the run's folders that had its path
  std::string name_of_votes_;
  std::string name_of_meeting_;  // by the path, since an empty folder does not know its run
  // The note is kept twice: a folder can change its list of machines, and a machine its folder.
  std::vector<std::string> names_;
};

}  // namespace spikemux::launch
