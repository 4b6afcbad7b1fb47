// What a synapse type may do over time: its schedule, and its normalization.
#pragma once

#include <functional>

#include "simulator/model/values/fields.hpp"
#include "simulator/synapses/list.hpp"

namespace spikemux::sim {

using ReadParameters = std::function<void(const Table& params, SynapseModel& model)>;

/// Adds both to `type`, from its section.
void read_learning_protocol(const Table& section, double step_ms, const ReadParameters& read_parameters,
                            SynapseTypeSpec& type);

}  // namespace spikemux::sim
