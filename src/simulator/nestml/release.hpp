// Short-term plasticity: the weight stays, and what is passed on is that times a term in the source's spikes.
#pragma once

#include "simulator/nestml/synapse_handlers.hpp"

namespace spikemux::sim::nestml {

std::shared_ptr<const RuleDefinition> define_release(std::string file, const Definition& model,
                                                     SynapseHandlers handlers, double step_ms);

}  // namespace spikemux::sim::nestml
