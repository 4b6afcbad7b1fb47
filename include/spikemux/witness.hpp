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
  /// Replaces the entry of version `from`, or without that creates the record. Of all swaps from one
  /// version, at most one ever takes effect. Returns the new version once that is durable.
  /// Otherwise only read() tells the outcome, since a request may have been repeated. After an exception, the
  /// swap may even take effect later.
  virtual std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) = 0;
};

/// The record of the run with that `key`, in a `folder` that all machines share. It never creates `folder`.
std::unique_ptr<Witness> open_folder_witness(const Path& folder, std::uint64_t key);

/// What a machine keeps when its processes are restarted. Only its first process calls it.
class MachineMemory {
 public:
  struct Claims {
    /// The random numbers under which its last epochs have claimed the run, newest first. Unused ones are 0.
    std::array<std::uint64_t, 8> numbers = {};
    /// Its later epochs are then recoveries, which cannot take the run from another command.
    bool has_won = false;
  };

  virtual ~MachineMemory() = default;
  virtual void note_claims(const Claims& claims) = 0;
  virtual Claims claims() = 0;
};

/// Rank 0's `address` and `candidates` count. Others use their `open` only while it is missing. The user's
/// word counts if any process has it, and only until the call has first loaded its state.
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
};

}  // namespace spikemux
