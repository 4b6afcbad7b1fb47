// The short-term plasticity of Tsodyks, Uziel and Markram (2000). A spike makes the share u of the recovered
// resources x active. The active ones, y, become inactive with tau_psc, and those recover with tau_rec.
#pragma once

#include <algorithm>
#include <cmath>

#include "simulator/synapses/synapse_model.hpp"

namespace spikemux::sim {

struct TsodyksSynapse {
  static constexpr std::string_view name = "tsodyks_synapse";
  static constexpr Plasticity plasticity = Plasticity::release;

  double U = 0.5;
  double u = 0;
  double x = 1;
  double y = 0;
  double tau_psc = 3;
  double tau_rec = 800;
  double tau_fac = 0;

  static constexpr std::array<SynapseParameter<TsodyksSynapse>, 7> parameters() {
    using enum SynapseCondition;
    return {{{"U", &TsodyksSynapse::U, fraction},
             {"u", &TsodyksSynapse::u, fraction, SynapseRole::initial},
             {"x", &TsodyksSynapse::x, fraction, SynapseRole::initial},
             {"y", &TsodyksSynapse::y, fraction, SynapseRole::initial},
             {"tau_psc", &TsodyksSynapse::tau_psc, time_constant},
             {"tau_rec", &TsodyksSynapse::tau_rec, time_constant},
             {"tau_fac", &TsodyksSynapse::tau_fac, time_constant_or_zero}}};
  }

  /// After a spike, the trace has the x and y from just before its release.
  SourceTrace initial_trace() const { return {.first = u, .second = x, .third = static_cast<float>(y)}; }
  static double largest_release() { return 1; }

  struct TraceRule {
    TraceRule(const TsodyksSynapse& given, double step_length_ms)
        : U(given.U),
          tau_psc(given.tau_psc),
          tau_rec(given.tau_rec),
          tau_fac(given.tau_fac),
          step_ms(step_length_ms) {}

    void list_exponents(double gap_ms, double*& exponents) const {
      for (const double tau : {tau_psc, tau_rec, tau_fac}) {
        if (tau != 0) *exponents++ = -gap_ms / tau;
      }
    }
    double advance(Step previous, Step step, const double*& decays, SourceTrace& trace) const {
      const double stays_active = *decays++, stays_inactive = *decays++;
      const double kept_u = tau_fac == 0 ? 0 : trace.first * *decays++;
      const double active = trace.third + (previous == 0 ? 0 : trace.second * trace.first);
      const double inactive = 1 - trace.second - trace.third;
      // Where the time constants are equal or both infinite, the limit serves.
      const double becomes_inactive = std::abs(mismatch) > 1e-8
                                          ? (stays_inactive - stays_active) / mismatch
                                          : (step - previous) * step_ms / tau_psc * stays_active;
      trace.first = kept_u + U * (1 - kept_u);
      trace.second =
          std::max(0.0, 1 - active * (stays_active + becomes_inactive) - inactive * stays_inactive);
      trace.third = static_cast<float>(active * stays_active);
      return trace.second * trace.first;
    }

    double U, tau_psc, tau_rec, tau_fac, step_ms;
    double mismatch = 1 - tau_psc / tau_rec;
  };
};

}  // namespace spikemux::sim
