// Takes learning synapses through all spikes of their two neurons, one synapse in each lane of a vector.
//
// In a *turn*, a lane passes its target's next spike if that is due, and then its source's if that is. A
// synapse leaves with its source's last spike, and the next takes its lane. Potentiation is the dear part, so
// the lanes that are due for it are packed into full vectors. journal/a-faster-replay.md has the counts.
#pragma once

#include "simulator/dynamics/learning/learned_weight.hpp"
#include "simulator/dynamics/learning/rule_columns.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {

struct WaitingSynapse {
  WeightInRecord* weight;
  GapPlace source;  ///< The gap that starts with the last spike that has passed. A further spike ends it.
  std::uint32_t target;
  Step delay;
  std::int32_t seen;  ///< The step of that spike, less the delay.
};

/// Synapses of one type. Steps are the target's, so a source's spike counts the synapse's delay earlier.
struct alignas(line_bytes) Lanes {
  static constexpr std::size_t capacity = 128;
  static constexpr std::size_t most_waiting = 256;
  /// Is added to the `start` of a source's last gap.
  static constexpr std::int32_t last_gap = std::numeric_limits<std::int32_t>::min();
  /// The further line keeps one lane's numbers in different sets of the cache, and whole vectors are written
  /// past the end of those that are packed.
  template <class T>
  using Array = std::array<T, capacity + line_bytes / sizeof(T)>;

  /// The gaps that the two neurons are in.
  Array<GapPlace> sources;
  Array<GapPlace> targets;
  Array<std::int32_t> target_ends;
  Array<std::int32_t> delays;
  Array<double> weights;
  Array<WeightInRecord*> homes;
  Array<std::uint32_t> positions;
  // Only if there are any ReplayedRounds: each one's next, and the step of that.
  Array<std::uint32_t> rounds;
  Array<std::int32_t> round_steps;
  // Only for a DeclaredRule.
  Array<std::int32_t> target_starts;
  Array<double> owns;
  RuleColumns columns;

  Array<std::int32_t> vacant;
  std::size_t vacancies = 0;
  std::size_t size = 0;  ///< With the vacant ones.

  const Gap* source_gaps = nullptr;
  Step horizon = 0;
  double source_exponent = 0;         ///< The trace_exponent().
  const SteppedRule* rule = nullptr;  ///< For a DeclaredRule.
  /// Likewise, and by the source's gap: its two traces as they have fallen by the end.
  const std::array<double, 2>* fallen_traces = nullptr;
};

/// Takes turns until all of `waiting` have a lane.
void admit(SynapseType type, const ReplayTargets& targets, std::span<const WaitingSynapse> waiting,
           Lanes& lanes);
/// Takes turns until all have left.
void empty_lanes(SynapseType type, const ReplayTargets& targets, Lanes& lanes);

}  // namespace spikemux::sim
