// In NESTML, the parameters q_1, q_2 and so on can be given as one array q.
#pragma once

#include <map>

#include "simulator/neurons/neuron_model.hpp"

namespace spikemux::sim {

/// By the array's name.
using NumberedLists = std::map<std::string_view, std::vector<const NeuronParameter*>>;

NumberedLists numbered_lists(const NeuronModel& model);

}  // namespace spikemux::sim
