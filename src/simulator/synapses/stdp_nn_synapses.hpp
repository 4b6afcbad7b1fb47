// STDP in which only the nearest spikes pair, in the schemes of Morrison, Diesmann and Gerstner (2008). The
// weight changes as that of a stdp_synapse does.
#pragma once

#include "simulator/numerics/math.hpp"
#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

struct NearestNeighbourStdp {
  static constexpr Plasticity plasticity = Plasticity::learning;
  static constexpr bool is_bounded = true;

  double lambda = 0.01;
  double alpha = 1;
  double mu_plus = 1;
  double mu_minus = 1;
  double Wmax = 100;
  double tau_plus = 20;

  static constexpr std::array<SynapseParameter<NearestNeighbourStdp>, 6> parameters() {
    using enum SynapseCondition;
    using Self = NearestNeighbourStdp;
    return {{{"lambda", &Self::lambda},
             {"alpha", &Self::alpha},
             {"mu_plus", &Self::mu_plus},
             {"mu_minus", &Self::mu_minus},
             {"Wmax", &Self::Wmax, not_zero},
             {"tau_plus", &Self::tau_plus, time_constant, SynapseRole::sets_horizon}}};
  }

  /// As in NEST, time 0 counts as a spike of the source.
  RuleState state() const {
    return {.source = {tau_plus, 1, Counting::nearest}, .target = Counting::nearest};
  }

 protected:
  // A step that is NaN ends at the bound that it heads for.
  double raised(double weight, double trace) const {
    const double share = weight / Wmax + lambda * power(1 - weight / Wmax, mu_plus) * trace;
    return share < 1 ? share * Wmax : Wmax;
  }
  double lowered(double weight, double trace) const {
    const double share = weight / Wmax - alpha * lambda * power(weight / Wmax, mu_minus) * trace;
    return share > 0 ? share * Wmax : 0;
  }

 private:
  /// That of a negative number is NaN, unless the exponent is whole.
  static double power(double base, double exponent) {
    if (exponent == 0) return 1;
    if (exponent == 1) return base;
    const double size = math::pow(std::abs(base), exponent);
    if (base >= 0) return size;
    return std::trunc(exponent) != exponent ? NAN : std::trunc(exponent / 2) == exponent / 2 ? size : -size;
  }
};

/// Each spike pairs with the other neuron's last.
struct StdpNnSymmSynapse : NearestNeighbourStdp {
  static constexpr std::string_view name = "stdp_nn_symm_synapse";

  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const {
    synapse.weight = raised(synapse.weight, seen.source_trace);
  }
  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const {
    synapse.weight = lowered(synapse.weight, seen.target_trace);
  }
};

/// The same, but only if its own neuron has not fired in between.
struct StdpNnRestrSynapse : NearestNeighbourStdp {
  static constexpr std::string_view name = "stdp_nn_restr_synapse";

  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const {
    if (!seen.has_paired) synapse.weight = raised(synapse.weight, seen.source_trace);
  }
  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const {
    if (seen.has_paired) synapse.weight = lowered(synapse.weight, seen.target_trace);
  }
};

/// A spike of the source pairs with the target's last, and with its next.
struct StdpNnPreCenteredSynapse : NearestNeighbourStdp {
  static constexpr std::string_view name = "stdp_nn_pre_centered_synapse";

  double Kplus = 0;

  static constexpr std::array<SynapseParameter<StdpNnPreCenteredSynapse>, 7> parameters() {
    std::array<SynapseParameter<StdpNnPreCenteredSynapse>, 7> all;
    for (auto* own = all.data(); const auto& each : NearestNeighbourStdp::parameters())
      *own++ = {each.name, each.member, each.condition, each.role};
    all.back() = {"Kplus", &StdpNnPreCenteredSynapse::Kplus, SynapseCondition::not_negative,
                  SynapseRole::initial};
    return all;
  }

  /// The target's spikes erase the source's, so each synapse has a trace of its own. That is kept as it was
  /// after the source's last spike, and the source's trace tells how far it has fallen.
  RuleState state() const {
    RuleState declared = NearestNeighbourStdp::state();
    declared.own = Kplus;
    return declared;
  }

  void at_target_spike(Learned& synapse, const AtTargetSpike& seen) const {
    if (!seen.has_paired) synapse = {raised(synapse.weight, synapse.own * seen.source_trace), 0};
  }
  void at_source_spike(Learned& synapse, const AtSourceSpike& seen) const {
    synapse = {lowered(synapse.weight, seen.target_trace), synapse.own * seen.source_trace + 1};
  }
};

}  // namespace spikemux::sim
