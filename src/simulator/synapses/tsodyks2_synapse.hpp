// Short-term depression and facilitation: a spike releases the share u of the resources x.
#pragma once

#include <algorithm>
#include <cmath>

#include "simulator/synapses/synapse_model.hpp"

namespace spikemux::sim {

struct Tsodyks2Synapse {
  static constexpr std::string_view name = "tsodyks2_synapse";
  static constexpr Plasticity plasticity = Plasticity::release;

  double U = 0.5;
  double u = 0.5;
  double x = 1;
  double tau_rec = 800;
  double tau_fac = 0;

  static constexpr std::array<SynapseParameter<Tsodyks2Synapse>, 5> parameters() {
    using enum SynapseCondition;
    return {{{"U", &Tsodyks2Synapse::U, fraction},
             {"u", &Tsodyks2Synapse::u, fraction, SynapseRole::initial},
             {"x", &Tsodyks2Synapse::x, none, SynapseRole::initial},
             {"tau_rec", &Tsodyks2Synapse::tau_rec, time_constant},
             {"tau_fac", &Tsodyks2Synapse::tau_fac, time_constant_or_zero}}};
  }

  SourceTrace initial_trace() const { return {u, x}; }
  double largest_release() const { return std::max(1.0, std::abs(x)); }

  struct TraceRule {
    TraceRule(const Tsodyks2Synapse& synapse, double /*step_ms*/)
        : U(synapse.U), tau_rec(synapse.tau_rec), tau_fac(synapse.tau_fac) {}

    void list_exponents(double gap_ms, double*& exponents) const {
      *exponents++ = -gap_ms / tau_rec;
      if (tau_fac != 0) *exponents++ = -gap_ms / tau_fac;
    }
    double advance(Step previous, Step /*step*/, const double*& decays, SourceTrace& trace) const {
      double& u = trace.first;
      double& x = trace.second;
      const double next_x = 1 + (x * (1 - u) - 1) * *decays++;
      const double next_u = U + (tau_fac == 0 ? 0 : u * (1 - U) * *decays++);
      if (previous == 0) return x * u;  // The first spike uses the initial values.
      x = next_x;
      u = next_u;
      return x * u;
    }

    double U, tau_rec, tau_fac;
  };
};

}  // namespace spikemux::sim
