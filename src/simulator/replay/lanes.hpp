// Takes STDP synapses through all spikes of their two neurons, one synapse in each lane of a vector.
#pragma once

#include <array>

#include "simulator/synapses/stdp_pl_synapse_hom.hpp"

namespace spikemux::sim {

/// The time between two of a neuron's spikes. A neuron's gaps lie side by side, in order.
struct alignas(16) Gap {
  /// Later than any spike, and it takes any delay without wrapping.
  static constexpr Step open = 0xf0000000;

  Step start = 0;    ///< 0 before the first spike.
  Step end = open;   ///< The next spike.
  double trace = 0;  ///< Just after `start`.
};

/// Synapses of one type that need about equally many turns. Each turn passes one spike of either neuron.
struct alignas(64) Lanes {
  static constexpr std::size_t size = 32;

  std::array<double, size> weights;
  std::array<double, size> target_exponents;  ///< trace_exponent() of tau_minus.
  std::array<std::uint64_t, size> delays;
  /// The source's gap that starts with the last spike that has passed, and the target's in which the synapse
  /// saw it.
  std::array<const Gap*, size> sources;
  std::array<const Gap*, size> targets;
};

/// A lane whose source has reached its open gap does nothing in further turns.
void take_turns(const StdpSynapse& rule, double step_ms, std::size_t turns, Lanes& lanes);

}  // namespace spikemux::sim
