// A synapse that always delivers its weight.
#pragma once

#include "simulator/synapses/synapse_model.hpp"

namespace spikemux::sim {

struct StaticSynapse {
  static constexpr std::string_view name = "static_synapse";
  static constexpr Plasticity plasticity = Plasticity::none;
  static constexpr std::array<SynapseParameter<StaticSynapse>, 0> parameters() { return {}; }
};

}  // namespace spikemux::sim
