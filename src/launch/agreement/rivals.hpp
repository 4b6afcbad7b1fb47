// Machines that are away may have evicted those that are here, and have saved steps that nobody here knows
// of. So a list that leaves them out, or fills their places with empty disks, needs the user's word.
#pragma once

#include <span>

#include "launch/agreement/generation.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// What a folder knows of the last generation that it was in.
struct Standing {
  Machine listed = 0;       ///< The length of that list. 0 if the folder remembers none.
  MachineSet places = {};   ///< Those of that list whose folder this is.
  MachineSet evicted = {};  ///< Those that the generation lacks.
  Epoch epoch = 0;          ///< Of the folder's mark. Without one, it has taken no part yet.
  Machine disks = 0;        ///< Of that epoch. 0 if that is not known.
  bool is_at_rest = false;  ///< Its command has ended in order, or nobody could yet vote in it.

  void put(ByteWriter& writer) const;
  static Standing get(ByteReader& reader);
};

/// Whether so many of a generation's machines, on so many disks, can evict the rest.
inline bool can_go_on_alone(std::size_t machines, std::size_t disks, std::size_t of_machines) {
  return 2 * machines > of_machines && disks > 1;
}

/// What the folders that are here lack of the last generation that any of them was in.
struct Absence {
  Machine listed = 0;
  MachineSet machines = {};         ///< In a list of that length.
  bool may_have_gone_on = false;    ///< If the run has --evict-after.
  bool leaves_one_witness = false;  ///< Of several disks, only one is here.
};

Absence find_absence(std::span<const Standing> folders);

}  // namespace spikemux::launch
