// Asks a run's witness from outside the run, as before a branch from disks that may be old.
#pragma once

#include "spikemux/communicator.hpp"
#include "spikemux/origin.hpp"
#include "spikemux/witness.hpp"

namespace spikemux {

/// The last saved step, by the witness that StoredSteps names. It follows a record that has moved, and
/// changes none. `open` is as in WitnessOptions. Throws WitnessAway, also if there is no intact record.
Step witnessed_step(WitnessName name, const decltype(WitnessOptions::open)& open = {});

/// The witness that a pointer in one of the `candidates` has named for the run `id` after the epoch `known`.
/// Of the options it uses only those and `pointer_key`. Throws WitnessAway if a folder or its pointer cannot
/// be read.
std::optional<WitnessName> pointed_witness(const WitnessOptions& options, std::uint64_t id, Epoch known);

}  // namespace spikemux
