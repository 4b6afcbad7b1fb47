// The inhibitory plasticity of Vogels, Sprekeler, Zenke, Clopath and Gerstner (2011). Spikes that are close
// in either order strengthen the synapse, and every spike of the source weakens it.
#pragma once

#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

struct VogelsSprekelerSynapse {
  static constexpr std::string_view name = "vogels_sprekeler_synapse";
  static constexpr Plasticity plasticity = Plasticity::learning;
  static constexpr bool is_bounded = true;

  double eta = 0.001;
  double alpha = 0.12;
  double Wmax = 1;
  double tau = 20;
  double Kplus = 0;

  static constexpr std::array<SynapseParameter<VogelsSprekelerSynapse>, 5> parameters() {
    using enum SynapseCondition;
    using Self = VogelsSprekelerSynapse;
    return {{{"eta", &Self::eta},
             {"alpha", &Self::alpha},
             {"Wmax", &Self::Wmax, not_zero},
             {"tau", &Self::tau, time_constant, SynapseRole::sets_horizon},
             {"Kplus", &Self::Kplus, not_negative, SynapseRole::initial}}};
  }

  RuleState state() const { return {.source = {tau, Kplus}, .reads_has_paired = false}; }

  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const {
    synapse.weight = at_most(std::abs(synapse.weight) + eta * seen.source_trace, Wmax);
  }
  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const {
    const double raised = at_most(std::abs(synapse.weight) + eta * seen.target_trace, Wmax);
    synapse.weight = at_least_zero(std::abs(raised) - alpha * eta, Wmax);
  }
};

}  // namespace spikemux::sim
