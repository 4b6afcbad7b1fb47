// STDP with power-law potentiation.
#pragma once

#include "simulator/synapses/stdp_trace.hpp"

namespace spikemux::sim {

struct StdpSynapse {
  static constexpr std::string_view name = "stdp_pl_synapse_hom";
  static constexpr Plasticity plasticity = Plasticity::learning;
  static constexpr bool is_bounded = false;

  double lambda = 0.1;
  double alpha = 1;
  double mu = 0.4;
  double tau_plus = 20;
  double Kplus = 0;

  static constexpr std::array<SynapseParameter<StdpSynapse>, 5> parameters() {
    return {{{"lambda", &StdpSynapse::lambda},
             {"alpha", &StdpSynapse::alpha},
             {"mu", &StdpSynapse::mu},
             {"tau_plus", &StdpSynapse::tau_plus, SynapseCondition::time_constant, SynapseRole::sets_horizon},
             {"Kplus", &StdpSynapse::Kplus, SynapseCondition::none, SynapseRole::initial}}};
  }

  SourceTrace initial_trace() const { return {Kplus}; }
  using Equations = StdpSynapse;
  using TraceRule = StdpTraceRule;
};

}  // namespace spikemux::sim
