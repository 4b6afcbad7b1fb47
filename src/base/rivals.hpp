// What the disks that a command lacks can have done, or can yet do. See journal/replaced-machines.md.
//
// They may have evicted those that are here, and have saved steps that nobody here knows of. Going on then
// needs --accept-lost-steps. And they may come back after others have taken their places. That does no harm
// while most disks stay, since one of those will know better. Otherwise a new secret must shut them out.
#pragma once

#include <set>
#include <span>

#include "base/machine_set.hpp"
#include "base/secrets.hpp"
#include "spikemux/digest.hpp"

namespace spikemux {

using Epoch = std::uint64_t;  ///< As in communicator.hpp, which is a layer above.

/// See traces_of_secret().
using SecretTraces = std::set<Digest>;

/// A start or recovery that a folder has joined. Its other disks may have marks of it, though this has none.
struct Meeting {
  std::uint64_t id = 0;  ///< Random, since one that fails early leaves its epoch's number to the next.
  Epoch epoch = 0;
  Machine disk = 0;   ///< Differs between its folders.
  Machine disks = 0;  ///< 0 until all of them have noted it. All note this too before any has a mark.
  SecretTraces secret = {};
  bool is_inherited = false;  ///< From the folder of which this is a copy.
};

/// The last meeting that a machine has joined, as its memory tells. No disk brings that back or to a
/// successor.
struct Recollection {
  std::uint64_t meeting = 0;  ///< 0 if it remembers none.
  Machine disk = 0;
  Step saved = 0;                               ///< The last step that it has seen every disk store.
  std::vector<std::uint64_t> before_save = {};  ///< The meetings that it had joined by then, in that folder.
};

/// What a folder knows of the last generation that it was in.
struct Standing {
  Machine listed = 0;                  ///< The length of that list. 0 if the folder remembers none.
  MachineSet places = {};              ///< Those of that list whose folder this is.
  MachineSet evicted = {};             ///< Those that the generation lacks.
  std::set<MachineSet> tried = {};     ///< Likewise, for later generations that may have run.
  Digest disk = 0;                     ///< Differs between the folders of a generation.
  Epoch epoch = 0;                     ///< Of the folder's mark. Without one, it has taken no part yet.
  Epoch joined = 0;                    ///< All folders note an epoch before any has a mark of it.
  Epoch joined_itself = 0;             ///< A copy has the other from its original.
  Epoch missed = 0;                    ///< One that it knows to have begun without it, since its mark.
  Machine disks = 0;                   ///< Of the mark's epoch. 0 if that is not known.
  SecretTraces secret = {};            ///< Likewise.
  Step saved = 0;                      ///< See EpochProgress.
  Step stored = 0;                     ///< Likewise.
  bool is_at_rest = false;             ///< Its command has ended in order, or nobody could yet vote in it.
  bool is_copy = false;                ///< Another folder did that work, and may still exist.
  bool is_gathered = false;            ///< The user has put it into a member's folder.
  std::vector<Meeting> meetings = {};  ///< From the mark's epoch on, in their order.
  Recollection of_machine = {};

  /// Whether it has taken part in that epoch, or in a later one.
  bool has_reached(Epoch wanted) const { return epoch >= wanted || (joined >= wanted && missed < wanted); }
  /// Whether it has joined that epoch since its mark, whatever it was before.
  bool has_joined_itself(Epoch wanted) const { return epoch < wanted && joined_itself >= wanted; }

  void put(ByteWriter& writer) const;
  static Standing get(ByteReader& reader);
};

void put_traces(ByteWriter& writer, const SecretTraces& traces);
SecretTraces get_traces(ByteReader& reader);

/// What the folders that are here lack of the last generation that any of them was in.
struct Absence {
  std::uint64_t meeting = 0;  ///< That of the newest mark. 0 if no folder has noted it.
  Machine listed = 0;
  MachineSet machines = {};       ///< In a list of that length.
  std::size_t disks = 0;          ///< Of that generation.
  std::size_t staying = 0;        ///< Of those, the ones that members work in.
  bool may_have_gone_on = false;  ///< If the run has --evict-after.
  bool have_gone_on = false;      ///< A folder knows of an epoch that none here was in.
  bool has_newcomers = false;     ///< A member works in an empty, old or copied folder.
  bool needs_new_secret = false;
  bool leaves_one_witness = false;  ///< Of several disks, only one is here, even as a gathered copy.
  SecretTraces secrets =
      {};  ///< Those under which absent disks may have gone on, though no mark here has them.
};

Absence find_absence(std::span<const Standing> folders);

}  // namespace spikemux
