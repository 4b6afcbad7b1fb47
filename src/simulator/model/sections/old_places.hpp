// Populations that have their old position as their stream, to keep their random parameters.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

/// Those go by the neurons' numbers. So this numbers the neurons in the order of the streams, and sets
/// `old_first`. Throws InputError if a population that came earlier is gone, since its size is then unknown.
/// Adds to Model::vain_keys the other streams that look like old positions, but keep nothing.
void find_old_places(const Table& document, Model& model);

}  // namespace spikemux::sim
