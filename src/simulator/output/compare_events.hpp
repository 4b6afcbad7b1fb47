// Compares the events of two runs' weight_recorders by step, synapse type, sender and target.
#pragma once

#include "simulator/output/compared_side.hpp"

namespace spikemux::sim {

/// One for each id that is known to have been in the run's history, or may have been, as `other` has it.
std::vector<Recorder> weight_recorders_of(const Selection& run, const Selection& other);

/// An event that one run lacks is a difference, unless only the other run watched that synapse then.
std::optional<Difference> differing_event(Side& a, Side& b, Step last_step);

}  // namespace spikemux::sim
