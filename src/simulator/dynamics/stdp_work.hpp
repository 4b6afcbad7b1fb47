// What StdpRule hands to its vector code.
#pragma once

#include "simulator/dynamics/spike_history.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// A synapse with target spikes still to go through.
struct Potentiation {
  double* weight;
  const std::int32_t* spikes;
  std::int32_t count;
  std::int32_t offset;  ///< From a target spike's step to the age of the source's trace.
  double gain;
};

struct StdpWork {
  /// A round starts when so many synapses are queued, and no more are looked up at once.
  static constexpr std::size_t round_size = 128;
  template <class T>
  using PerQueued = std::array<T, 2 * round_size>;

  StdpSynapse parameters;
  double step_exponent;  ///< -h / tau_plus
  Step horizon;
  const SpikeHistory::Impl& history;

  std::size_t looked_up = 0;
  LargeArray<double> traces = {};  ///< The targets', for each synapse that was looked up.
  LargeArray<double> trace_exponents = {};

  std::size_t queued = 0;
  alignas(64) PerQueued<Potentiation> queue = {};
  alignas(64) PerQueued<double> weights = {};
  alignas(64) PerQueued<double> gains = {};
  alignas(64) PerQueued<std::int32_t> ages = {};
};

}  // namespace spikemux::sim
