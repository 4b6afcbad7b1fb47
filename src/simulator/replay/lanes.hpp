// Takes STDP synapses through all spikes of their two neurons, one synapse in each lane of a vector.
#pragma once

#include <array>

#include "simulator/synapses/list.hpp"

namespace spikemux::sim {

/// The time up to one of a neuron's spikes. A neuron's gaps lie side by side, so each starts where the one
/// before ends; before the first stands one that only has that end. Steps are doubles here, in which they are
/// exact.
struct alignas(16) Gap {
  /// The ends after a neuron's last spike. No delay makes up for their difference, so a target runs out
  /// first.
  static constexpr double target_done = 0x1p40;
  static constexpr double source_done = 0x1p41;

  double end = 0;
  /// At its start: a target's trace, which is 0 only before its first spike, or lambda times a source's. The
  /// latter is 0 after the last spike, since only a later one makes potentiations count.
  double trace = 0;
};

/// Synapses of one type that need about equally many turns. Each turn passes one spike of either neuron.
struct alignas(64) Lanes {
  static constexpr std::size_t size = 64;

  std::array<double, size> weights;
  std::array<double, size> target_exponents;  ///< trace_exponent() of tau_minus.
  std::array<double, size> delays;
  /// The source's gap that starts with the last spike that has passed, and the target's in which the synapse
  /// saw it.
  std::array<const Gap*, size> sources;
  std::array<const Gap*, size> targets;
};

/// Further turns than a lane needs leave its weight as it is.
void take_turns(const SynapseTypeSpec& type, double step_ms, std::size_t turns, Lanes& lanes);

}  // namespace spikemux::sim
