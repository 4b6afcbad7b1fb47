// Whose launchers took part in an epoch. Processes and disks keep that, so that a replaced one is known.
#pragma once

#include <vector>

#include "spikemux/communicator.hpp"

namespace spikemux::group {

/// With a checksum, for a disk.
Bytes seal_attendance(Epoch epoch, const Machines& machines, const Launchers& launchers);
/// Empty if `sealed` is damaged, or not of this epoch and these machines.
Launchers unseal_attendance(Epoch epoch, const Machines& machines, ByteView sealed);

/// All that any process or disk knows.
struct RollCall {
  Launchers launchers;
  Epoch newest = 0;          ///< Of the epochs that all ranks have worked in.
  bool is_attended = false;  ///< Whether `launchers` covers that one.
};

/// Collective. Each process gives what it remembers, and what its disk shows.
RollCall call_roll(Communicator& communicator, const RollCall& remembered, const RollCall& stored);

}  // namespace spikemux::group
