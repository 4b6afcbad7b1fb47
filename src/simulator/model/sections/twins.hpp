// Sections that take the same random numbers, through their `draws`.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

/// Refuses a section whose position is the stream of another one's `draws`, since it has not asked to be a
/// twin. Gives Poisson twins with different delays their Stimulus::earlier_twins.
void match_twins(const Table& document, Model& model);

}  // namespace spikemux::sim
