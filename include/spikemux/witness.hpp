// A run's witness: one small record outside its machines, which says who runs it and what is saved.
//
// A run's own disks cannot show that others have saved further, since all of them may be old. So every
// start, recovery and save changes this record by compare-and-swap. run() decides what it holds.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "spikemux/disk.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// A witness does not answer, or answers with an error. The message names it and the reason.
struct WitnessAway : Fault {
  using Fault::Fault;
};

/// No waiting mends it, as with a wrong password. So it ends a start at once. The message names the remedy.
struct WitnessRefuses : WitnessAway {
  using WitnessAway::WitnessAway;
};

/// Keeps one run's record. One task at a time calls it, and each call may throw WitnessAway.
class Witness {
 public:
  struct Entry {
    std::string version;  ///< No other entry of this record has had it, or will.
    Bytes content;        ///< It has its own checksum, and may be empty if it was lost.
  };

  virtual ~Witness() = default;
  /// Shows every swap that has returned before, on any machine. Empty if there is no record.
  virtual std::optional<Entry> read() = 0;
  /// For a place that the run may never have used. It need not write there to find that there is no record.
  virtual std::optional<Entry> look() { return read(); }
  /// Replaces the entry of version `from`, or without that creates the record. Of all swaps from one
  /// version, at most one ever takes effect. Returns the new version once that is durable.
  /// Otherwise only read() tells the outcome, since a request may have been repeated. After an exception, the
  /// swap may even take effect later.
  virtual std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) = 0;
};

/// The record of the run with that `key`, in a `folder` that all machines share. It never creates `folder`,
/// unless that is the hidden one for pointers.
std::unique_ptr<Witness> open_folder_witness(const Path& folder, std::uint64_t key);

/// What a machine keeps when its processes are restarted. Only its first process calls it.
class MachineMemory {
 public:
  struct Claims {
    /// The random numbers under which its last epochs have claimed the run, newest first. Unused ones are 0.
    std::array<std::uint64_t, 8> numbers = {};
    /// Its later epochs are then recoveries, which cannot take the run from another command.
    bool has_won = false;
    /// The record of the newest. The address ends with a 0, and is empty if there is none.
    std::array<char, 4096> address = {};
    std::uint64_t key = 0;
  };

  virtual ~MachineMemory() = default;
  virtual void note_claims(const Claims& claims) = 0;
  virtual Claims claims() = 0;
};

/// What a disk of a run shows, although none of the run's processes works on it.
struct IdleDisk {
  std::uint64_t epoch = 0;
  Step saved = 0;
  Rank first_part = 0;  ///< Of that checkpoint, which tells this disk from a copy of another.
};

/// Empty if `folder` holds no part of a saved checkpoint. Throws DiskError.
std::optional<IdleDisk> survey_idle_disk(Disk& disk, const Path& folder);

/// Rank 0's addresses, keys and disks count. Others use their `open` only to show that the run is live. The
/// user's word counts if any process has it, and only until the call has first loaded its state.
struct WitnessOptions {
  /// A folder, or a name with "://" that `open` knows. If it is empty, the run keeps the witness that its
  /// files name. If they name another one, the record moves here.
  std::string address = {};
  /// Folders that outlive the machines. A run on several disks that has no witness takes the first one that
  /// all machines prove to share.
  std::vector<Path> candidates = {};
  /// It gets an address and the run's key, and must not block. Without it, every address is a folder.
  std::function<std::unique_ptr<Witness>(const std::string&, std::uint64_t)> open = {};
  /// Unless it is 0, a run whose files name no witness has its record under this, in place of RunOptions::id.
  /// A new run that gives an earlier one's key is refused as if it had lost that run's steps.
  std::uint64_t key = 0;
  /// For an application that goes on without machines by itself. It needs a witness even in a shared folder,
  /// which is then the last candidate.
  bool is_required = false;
  /// For an application that never goes on without its first machine, whose disk then vouches for the rest.
  bool trusts_first_machine = false;
  /// The user's word that the disks which are missing have saved nothing later. Without a witness that says
  /// so, a start that lacks any disk is an InputError.
  bool accepts_missing_disks = false;
  /// The user's word that the run's witness is lost for good, so that it may get another.
  bool accepts_new_witness = false;
  /// On all processes or on none. Without it, a process remembers only its own epochs.
  MachineMemory* memory = nullptr;
  /// Unless it is 0, a start leaves a pointer to the run's record under this, at the witness and in those of
  /// the `pointer_places` that it can write. It first looks for one at the `address` and in the `candidates`.
  /// Disks follow their own run's pointer. Empty ones follow any, if `key` is not 0.
  std::uint64_t pointer_key = 0;
  std::vector<Path> pointer_places = {};  ///< Those `candidates` that do not change with the command.
  std::vector<IdleDisk> idle_disks = {};  ///< They do not count as missing, if they are up to date.
};

}  // namespace spikemux
