// What the present disks tell of a run: its witness, and whether any of its disks is missing.
#pragma once

#include "checkpoint/epoch/context.hpp"
#include "spikemux/witness.hpp"

namespace spikemux::checkpoint {

struct RollOfDisks {
  Mark newest = {};                         ///< Only its epoch and its saved step.
  Machine wanted = 0;                       ///< The disks of that epoch.
  Machine present = 0;                      ///< Those that were in it, and have come as far.
  std::optional<WitnessName> witness = {};  ///< Of the newest file that names one.
  Epoch witness_named_in = 0;
  bool lacks_an_owner = false;  ///< No mark counts the disks, but one that has saved a part is not here.

  bool is_whole() const { return present >= wanted && !lacks_an_owner; }
};

/// Collective. `remembered` is the last epoch that this process or its machine knows itself to have been in.
RollOfDisks call_roll_of_disks(const Context& context, Epoch remembered,
                               std::span<const IdleDisk> idle_disks);

}  // namespace spikemux::checkpoint
