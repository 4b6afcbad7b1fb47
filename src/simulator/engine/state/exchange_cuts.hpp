// What needs all spikes up to its step to have passed their synapses, and none of a later one, ends an
// exchange.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// The first step from `first` on after which learning synapses change without a spike: by a round of
/// normalization, by their schedule, or to catch up with a modulator. Past max_step if there is none.
std::uint64_t next_stop(const Model& model, Step first);

/// The last step of the first exchange of `steps`. Weight samples end one too.
Step end_of_exchange(const Model& model, Interval steps);

}  // namespace spikemux::sim
