// The trace K of a source, in the rules that have a fast path. Their weights' equations are in
// dynamics/learning/stdp_equations-inl.hpp.
#pragma once

#include <algorithm>
#include <cmath>

#include "simulator/synapses/synapse_model.hpp"

namespace spikemux::sim {

/// The steps after which a source's trace counts as 0 (28 tau_plus, when it has fallen to 7e-13 of itself).
/// So after a source's spike at p, only target spikes q with p < q + delay <= p + horizon potentiate.
inline Step stdp_horizon(double tau_plus, double step_ms) {
  return static_cast<Step>(std::min<double>(std::ceil(28 * tau_plus / step_ms), max_step));
}

struct StdpTraceRule {
  template <class Synapse>
  StdpTraceRule(const Synapse& synapse, double step_ms)
      : lambda(synapse.lambda),
        tau_plus(synapse.tau_plus),
        horizon(stdp_horizon(tau_plus, step_ms)),
        is_bounded(Synapse::is_bounded) {}

  void list_exponents(double gap_ms, double*& exponents) const { *exponents++ = -gap_ms / tau_plus; }
  void advance(Step previous, Step step, const double*& decays, SourceTrace& trace) const {
    const double decay = *decays++;
    trace.first = step - previous > horizon ? 1 : trace.first * decay + 1;
  }

  /// What the potentiations that follow a spike keep of its trace.
  double gain(const SourceTrace& trace) const { return lambda * trace.first; }
  /// Whether the target's spikes can change a weight at all.
  bool pairs(const SourceTrace& trace) const { return trace.first != 0 || is_bounded; }

  double lambda;
  double tau_plus;
  Step horizon;
  bool is_bounded;
};

}  // namespace spikemux::sim
