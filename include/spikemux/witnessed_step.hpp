// Asks a run's witness from outside the run, as before a branch from disks that may be old.
#pragma once

#include "spikemux/origin.hpp"
#include "spikemux/witness.hpp"

namespace spikemux {

/// The last saved step, by the witness that StoredSteps names. It follows a record that has moved, and
/// changes none. `open` is as in WitnessOptions. Throws WitnessAway, also if there is no intact record.
Step witnessed_step(WitnessName name, const decltype(WitnessOptions::open)& open = {});

}  // namespace spikemux
