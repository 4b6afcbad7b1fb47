// Whose launchers took part in an epoch. Processes and disks keep that, so that a replaced one is known.
#pragma once

#include <vector>

#include "spikemux/communicator.hpp"

namespace spikemux::group {

/// What a process or a disk knows, or all of them together.
struct RollCall {
  Launchers launchers = {};
  Epoch newest = 0;          ///< Of the epochs that all ranks have worked in.
  bool is_attended = false;  ///< Whether `launchers` covers that one.
};

/// With a checksum, for a disk.
Bytes seal_attendance(Epoch epoch, const Machines& machines, const Launchers& launchers);
/// What a disk knows. A `sealed` attendance counts only if it is intact and of these machines: one that was
/// evicted may have left its own in a shared folder.
RollCall read_attendance(Epoch begun, const Machines& machines, ByteView sealed);

/// Collective. Each process gives what it remembers, and what its disk shows.
RollCall call_roll(Communicator& communicator, const RollCall& remembered, const RollCall& stored);

}  // namespace spikemux::group
