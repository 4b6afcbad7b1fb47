// What a span of time without spikes does to a modulator's level, and to a synapse that it modulates.
#pragma once

#include <algorithm>

#include "simulator/numerics/math.hpp"
#include "simulator/synapses/learning_rule.hpp"

namespace spikemux::sim {

struct StepFactors {
  /// Below it, a level or a trace counts as 0, which keeps clear of denormal numbers.
  static constexpr double tiny = 1e-100;

  StepFactors(const DeclaredModulator& rule, double step_ms)
      : level_decay(math::exp(-step_ms / rule.tau_ms)),
        own_decay(std::max(tiny, math::exp(-step_ms / rule.own_tau_ms))),
        of_level(rule.gain * integral_of_decay(1 / rule.tau_ms + 1 / rule.own_tau_ms, step_ms)),
        of_baseline(rule.baseline * integral_of_decay(1 / rule.own_tau_ms, step_ms)) {}
  bool operator==(const StepFactors&) const = default;

  /// What an own trace of 1 adds to a weight, from that level at the start.
  double gain(double level) const { return level * of_level - of_baseline; }
  double level_for(double gain) const { return (gain + of_baseline) / of_level; }

  double level_decay, own_decay, of_level, of_baseline;

 private:
  static double integral_of_decay(double rate, double step_ms) {
    return rate == 0 ? step_ms : -math::expm1(-rate * step_ms) / rate;
  }
};

}  // namespace spikemux::sim
