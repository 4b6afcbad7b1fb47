// STDP between 0 and Wmax, whose steps are powers of the distance to those bounds.
#pragma once

#include "simulator/synapses/stdp_trace.hpp"

namespace spikemux::sim {

struct BoundedStdpSynapse {
  static constexpr std::string_view name = "stdp_synapse";
  static constexpr Plasticity plasticity = Plasticity::learning;
  static constexpr bool is_bounded = true;

  double lambda = 0.01;
  double alpha = 1;
  double mu_plus = 1;
  double mu_minus = 1;
  double Wmax = 100;
  double tau_plus = 20;
  double Kplus = 0;

  static constexpr std::array<SynapseParameter<BoundedStdpSynapse>, 7> parameters() {
    using enum SynapseCondition;
    return {{{"lambda", &BoundedStdpSynapse::lambda},
             {"alpha", &BoundedStdpSynapse::alpha},
             {"mu_plus", &BoundedStdpSynapse::mu_plus},
             {"mu_minus", &BoundedStdpSynapse::mu_minus},
             {"Wmax", &BoundedStdpSynapse::Wmax, not_zero},
             {"tau_plus", &BoundedStdpSynapse::tau_plus, time_constant, SynapseRole::sets_horizon},
             {"Kplus", &BoundedStdpSynapse::Kplus, not_negative, SynapseRole::initial}}};
  }

  SourceTrace initial_trace() const { return {Kplus}; }
  using Equations = BoundedStdpSynapse;
  using TraceRule = StdpTraceRule;
};

/// NEST keeps its parameters once for all connections, as a synapse type does with any model's.
struct BoundedStdpSynapseHom : BoundedStdpSynapse {
  static constexpr std::string_view name = "stdp_synapse_hom";
};

}  // namespace spikemux::sim
