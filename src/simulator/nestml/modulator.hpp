// Recognizes a weight that moves by an eligibility trace times a modulator's level.
#pragma once

#include "simulator/nestml/synapse_handlers.hpp"

namespace spikemux::sim::nestml {

/// For a synapse with a drift. Refuses any that DeclaredModulator cannot express. The range is open where the
/// rule has no bound.
DeclaredModulator as_modulator(const SynapseHandlers& all, const SynapseVariable& eligibility,
                               const SynapseVariable& level, SynapseHandlers::WithNumbers& numbers);

}  // namespace spikemux::sim::nestml
