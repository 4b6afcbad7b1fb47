// What a model's structure tells of its populations' roles.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::launch {

/// By population: whether most of the synapses that leave it have negative weights.
std::vector<bool> find_inhibitory(const sim::Model& model);

/// By population: a number that is equal for those that must fire alike, since their neurons have the same
/// parameters and draw the same input. Learning is taken to keep the weights near their first values.
std::vector<Digest> firing_classes(const sim::Model& model);

}  // namespace spikemux::launch
