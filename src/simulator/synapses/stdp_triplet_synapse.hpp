// The triplet rule of Pfister and Gerstner (2006), with all spikes interacting. A pair of spikes changes the
// weight more if the neuron that ends it has fired shortly before.
#pragma once

#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

struct StdpTripletSynapse {
  static constexpr std::string_view name = "stdp_triplet_synapse";
  static constexpr Plasticity plasticity = Plasticity::learning;
  static constexpr bool is_bounded = true;

  double Aplus = 5e-10;
  double Aminus = 7e-3;
  double Aplus_triplet = 6.2e-3;
  double Aminus_triplet = 2.3e-4;
  double Wmax = 100;
  double tau_plus = 16.8;
  double tau_plus_triplet = 101;
  double Kplus = 0;
  double Kplus_triplet = 0;

  static constexpr std::array<SynapseParameter<StdpTripletSynapse>, 9> parameters() {
    using enum SynapseCondition;
    using Self = StdpTripletSynapse;
    return {{{"Aplus", &Self::Aplus},
             {"Aminus", &Self::Aminus},
             {"Aplus_triplet", &Self::Aplus_triplet},
             {"Aminus_triplet", &Self::Aminus_triplet},
             {"Wmax", &Self::Wmax, not_zero},
             {"tau_plus", &Self::tau_plus, time_constant, SynapseRole::sets_horizon},
             {"tau_plus_triplet", &Self::tau_plus_triplet, time_constant},
             {"Kplus", &Self::Kplus, not_negative, SynapseRole::initial},
             {"Kplus_triplet", &Self::Kplus_triplet, not_negative, SynapseRole::initial}}};
  }

  RuleState state() const {
    return {.source = {tau_plus, Kplus},
            .second_source = DeclaredTrace{tau_plus_triplet, Kplus_triplet},
            .has_slow_target = true,
            .reads_has_paired = false};
  }

  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const {
    const double rate = Aplus + Aplus_triplet * seen.slow_target_trace;
    synapse.weight = at_most(std::abs(synapse.weight) + seen.source_trace * rate, Wmax);
  }
  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const {
    const double rate = Aminus + Aminus_triplet * seen.second_source_trace;
    synapse.weight = at_least_zero(std::abs(synapse.weight) - seen.target_trace * rate, Wmax);
  }
};

}  // namespace spikemux::sim
