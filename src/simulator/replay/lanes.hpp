// Takes learning synapses through all spikes of their two neurons, one synapse in each lane of a vector.
//
// In a *turn*, a lane passes its target's next spike if that is due, and then its source's if that is. A
// synapse leaves with its source's last spike, and the next takes its lane.
#pragma once

#include "simulator/dynamics/learning/learned_weight.hpp"
#include "simulator/dynamics/learning/rule_columns.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {

struct WaitingSynapse {
  WeightInRecord* weight;
  const Gap* source;  ///< The gap that starts with the last spike that has passed. A further spike ends it.
  std::uint32_t target;
  Step delay;
};

/// Synapses of one type. A target's steps are those at which the synapse sees them.
struct alignas(line_bytes) Lanes {
  static constexpr std::size_t capacity = 128;
  static constexpr std::size_t most_waiting = 512;
  /// The further line keeps one lane's numbers in different sets of the cache.
  template <class T>
  using Array = std::array<T, capacity + line_bytes / sizeof(T)>;
  /// The gap that one of the two neurons is in.
  struct Gaps {
    Array<const Gap*> addresses;
    Array<double> starts;
    Array<double> ends;
    Array<double> traces;
  };

  Gaps sources;
  Gaps targets;
  Array<double> weights;
  Array<double> delays;
  Array<WeightInRecord*> homes;
  Array<std::uint32_t> positions;
  // Only if there are any ReplayedRounds: each one's next, and the step of that.
  Array<std::uint32_t> rounds;
  Array<double> round_steps;
  // Only for a DeclaredRule.
  Array<double> owns;
  Array<std::size_t> slow_distances;  ///< See ReplayTargets.
  RuleColumns columns;
  const SteppedRule* rule = nullptr;
  /// So many gaps behind each of a source's lies another, with its two traces as they have fallen by the end.
  std::size_t fallen_distance = 0;

  /// Whole vectors are written past their end.
  alignas(line_bytes) Array<std::int32_t> vacant;
  std::size_t vacancies = 0;
  std::size_t size = 0;  ///< With the vacant ones.
};

/// Takes turns until all of `waiting` have a lane.
void admit(SynapseType type, double step_ms, const ReplayTargets& targets,
           std::span<const WaitingSynapse> waiting, Lanes& lanes);
/// Takes turns until all have left.
void empty_lanes(SynapseType type, double step_ms, const ReplayTargets& targets, Lanes& lanes);

}  // namespace spikemux::sim
