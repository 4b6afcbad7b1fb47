// Reads and checks the `receptor_type` of a projection or a stimulus.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

/// 0 if the section has none.
Receptor read_receptor(const Table& section);

/// Refuses the section unless the population's neurons take spikes with that receptor_type.
void check_receptor(const Table& section, Receptor receptor, const Population& target);

}  // namespace spikemux::sim
