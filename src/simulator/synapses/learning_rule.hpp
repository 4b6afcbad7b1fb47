// The words in which a learning rule declares itself. The engine, the replay and the reference know a rule
// only by these. Beside a name and parameters, its struct has:
//
//   plasticity, is_bounded          Plasticity::learning, and whether it has a Wmax.
//   state()                         The RuleState: what is kept for the synapse, the source and the target.
//   at_target_spike(synapse, seen)  Changes the synapse when a spike of its target reaches it.
//   at_source_spike(synapse, seen)  The same for its source. The synapse then delivers the new weight.
//
// A synapse sees its target's spikes one delay late, and before a spike of its source in the same step. It
// works through them only when its source fires. The handlers must keep to the rules for identical bits.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "simulator/synapses/synapse_model.hpp"

namespace spikemux::sim {

/// A spike adds 1 to a trace that counts all, and sets one that counts the nearest to 1.
enum class Counting { all, nearest };

/// It decays exponentially between its neuron's spikes.
struct DeclaredTrace {
  double tau_ms = 0;
  double initial = 0;  ///< At time 0.
  Counting counting = Counting::all;
};

struct WeightRange {
  double clamp(double weight) const { return std::min(high, std::max(low, weight)) + 0.0; }  // never -0

  double low = 0;
  double high = 0;
};

/// A third factor, such as dopamine. Its *level* rises with each spike of the type's volume_transmitter, and
/// decays in between. Learned::own is then an eligibility trace: it decays too, and the weight changes all
/// the time, by own * (gain * level - baseline) in each ms. No synapse is visited for that: see Modulation.
///
/// Such a rule's handlers change only `own`, read neither has_paired nor a slow trace, and change nothing for
/// a target's spike with a source_trace of 0.
struct DeclaredModulator {
  double tau_ms = 0;
  double initial = 0;
  double increment = 0;  ///< At a spike.
  double baseline = 0;
  double own_tau_ms = 0;
  WeightRange range;  ///< The weight is held within it in every step.
  double gain = 1;
};

struct RuleState {
  /// Its time constant sets the stdp_horizon().
  DeclaredTrace source;
  std::optional<DeclaredTrace> second_source = {};
  /// Of the trace with the target's tau_minus.
  Counting target = Counting::all;
  /// That one has the target's tau_minus_triplet.
  bool has_slow_target = false;
  Counting slow_target = Counting::all;
  /// Learned::own at time 0. Without it, a synapse keeps only its weight.
  std::optional<double> own = {};
  std::optional<DeclaredModulator> modulator = {};
  /// If the handlers never read has_paired, it is quicker to say so.
  bool reads_has_paired = true;
};

/// What one synapse keeps.
struct Learned {
  double weight = 0;
  double own = 0;
};

/// Targets forget the spikes that come when the source's trace is 0, as it is past the horizon. For all those
/// before the source's next spike, the handler is called once, with both traces 0.
struct AtTargetSpike {
  double source_trace = 0;
  double slow_target_trace = 0;  ///< Without this spike.
  bool has_paired = false;       ///< Whether this handler was called since the source's last spike.
};

/// The source's traces are without this spike, and the target's without any of this step.
struct AtSourceSpike {
  double source_trace = 0;
  double second_source_trace = 0;
  double target_trace = 0;
  bool has_paired = false;
};

template <class Model>
concept DeclaredRule = requires(const Model model) {
  model.state();
};

/// For rules that change a weight's magnitude: at most that of `bound`, and with its sign.
inline double at_most(double magnitude, double bound) {
  const double size = magnitude < std::abs(bound) ? std::abs(magnitude) : std::abs(bound);
  return std::copysign(size, bound) + 0.0;  // never -0
}

/// The same for at least 0.
inline double at_least_zero(double magnitude, double bound) {
  return magnitude > 0 ? std::copysign(magnitude, bound) : 0;
}

/// The TraceRule of any DeclaredRule.
struct DeclaredTraceRule {
  explicit DeclaredTraceRule(const RuleState& state) : first(state.source), second(state.second_source) {}

  SourceTrace initial() const { return {first.initial, second ? second->initial : 0}; }
  void list_exponents(double gap_ms, double*& exponents) const {
    *exponents++ = -gap_ms / first.tau_ms;
    if (second) *exponents++ = -gap_ms / second->tau_ms;
  }
  void advance(Step /*previous*/, Step /*step*/, const double*& decays, SourceTrace& trace) const {
    const auto after_spike = [](const DeclaredTrace& declared, double before) {
      return declared.counting == Counting::all ? before + 1 : 1;
    };
    trace.first = after_spike(first, trace.first * *decays++);
    if (second) trace.second = after_spike(*second, trace.second * *decays++);
  }

  DeclaredTrace first;
  std::optional<DeclaredTrace> second;
};

}  // namespace spikemux::sim
