// STDP with power-law potentiation. The source's trace is K; the weight's equations are in
// dynamics/stdp_equations-inl.hpp.
#pragma once

#include <algorithm>
#include <cmath>

#include "simulator/synapses/synapse_model.hpp"

namespace spikemux::sim {

struct StdpSynapse {
  static constexpr std::string_view name = "stdp_pl_synapse_hom";
  static constexpr Plasticity plasticity = Plasticity::learning;

  double lambda = 0.1;
  double alpha = 1;
  double mu = 0.4;
  double tau_plus = 20;
  double Kplus = 0;

  static constexpr std::array<SynapseParameter<StdpSynapse>, 5> parameters() {
    return {{{"lambda", &StdpSynapse::lambda},
             {"alpha", &StdpSynapse::alpha},
             {"mu", &StdpSynapse::mu},
             {"tau_plus", &StdpSynapse::tau_plus, SynapseCondition::time_constant},
             {"Kplus", &StdpSynapse::Kplus}}};
  }

  SourceTrace initial_trace() const { return {Kplus}; }

  struct TraceRule {
    TraceRule(const StdpSynapse& synapse, double step_ms);

    void list_exponents(double gap_ms, double*& exponents) const { *exponents++ = -gap_ms / tau_plus; }
    void advance(Step previous, Step step, const double*& decays, SourceTrace& trace) const {
      const double decay = *decays++;
      trace.first = step - previous > horizon ? 1 : trace.first * decay + 1;
    }

    /// What the potentiations that follow a spike keep of its trace.
    double gain(const SourceTrace& trace) const { return lambda * trace.first; }

    double lambda;
    double tau_plus;
    Step horizon;
  };
};

/// The steps after which a source's trace counts as 0 (28 tau_plus, when it has fallen to 7e-13 of itself).
/// So after a source's spike at p, only target spikes q with p < q + delay <= p + horizon potentiate.
inline Step stdp_horizon(const StdpSynapse& parameters, double step_ms) {
  return static_cast<Step>(std::min<double>(std::ceil(28 * parameters.tau_plus / step_ms), max_step));
}

inline StdpSynapse::TraceRule::TraceRule(const StdpSynapse& synapse, double step_ms)
    : lambda(synapse.lambda), tau_plus(synapse.tau_plus), horizon(stdp_horizon(synapse, step_ms)) {}

}  // namespace spikemux::sim
