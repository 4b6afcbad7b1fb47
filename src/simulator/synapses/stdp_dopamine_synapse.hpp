// STDP that only marks a synapse as eligible. Its weight changes while dopamine is present, as in Izhikevich
// (2007) and Potjans, Morrison and Diesmann (2010).
#pragma once

#include <array>

#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

struct StdpDopamineSynapse {
  static constexpr std::string_view name = "stdp_dopamine_synapse";
  static constexpr Plasticity plasticity = Plasticity::learning;
  static constexpr bool is_bounded = true;

  double A_plus = 1;
  double A_minus = 1.5;
  double tau_plus = 20;
  double tau_c = 1000;
  double tau_n = 200;
  double b = 0;
  double Wmin = 0;
  double Wmax = 200;
  double c = 0;
  double n = 0;
  double Kplus = 0;

  static constexpr std::array<SynapseParameter<StdpDopamineSynapse>, 11> parameters() {
    using enum SynapseCondition;
    using Self = StdpDopamineSynapse;
    return {{{"A_plus", &Self::A_plus},
             {"A_minus", &Self::A_minus},
             {"tau_plus", &Self::tau_plus, time_constant, SynapseRole::sets_horizon},
             {"tau_c", &Self::tau_c, time_constant},
             {"tau_n", &Self::tau_n, time_constant},
             {"b", &Self::b},
             {"Wmin", &Self::Wmin},
             {"Wmax", &Self::Wmax},
             {"c", &Self::c, none, SynapseRole::initial},
             {"n", &Self::n, none, SynapseRole::initial},
             {"Kplus", &Self::Kplus, not_negative, SynapseRole::initial}}};
  }

  RuleState state() const {
    return {.source = {tau_plus, Kplus},
            .own = c,
            .modulator = DeclaredModulator{tau_n, n, 1 / tau_n, b, tau_c, {Wmin, Wmax}},
            .reads_has_paired = false};
  }

  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const {
    synapse.own += A_plus * seen.source_trace;
  }

  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const {
    synapse.own -= A_minus * seen.target_trace;
  }
};

}  // namespace spikemux::sim
