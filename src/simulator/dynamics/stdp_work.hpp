// What StdpRule hands to its vector code.
#pragma once

#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/tile_values.hpp"

namespace spikemux::sim {

struct StdpWork {
  static constexpr std::size_t look_up_size = 64;  ///< So many synapses are looked up at once ...
  static constexpr std::size_t round_size = 128;   ///< ... until so many are queued.
  static constexpr std::size_t capacity = round_size + look_up_size;

  template <class T, std::size_t size>
  struct alignas(64) Lanes : std::array<T, size + max_doubles> {};

  /// Synapses with target spikes still to go through. Addresses are numbers here, so that vectors hold them.
  struct Queue {
    std::size_t size = 0;
    Lanes<double, capacity> weights;
    Lanes<double, capacity> gains;
    Lanes<double, capacity> origins;  ///< The step of a target spike that the source's trace meets at age 0.
    Lanes<std::uint64_t, capacity> homes;  ///< The weight's address.
    Lanes<std::uint64_t, capacity> next;   ///< The next spike's ...
    Lanes<std::uint64_t, capacity> ends;   ///< ... and where they end.
  };

  StdpSynapse parameters;
  double step_exponent;  ///< -h / tau_plus
  Step horizon;
  const SpikeHistory::Impl& history;

  /// For each synapse that was looked up, its target's trace, which is still to decay by the exponent.
  std::size_t looked_up = 0;
  LargeArray<double> traces = {};
  LargeArray<double> trace_exponents = {};

  Queue queue = {};
  Lanes<double, capacity> log_powers = {};
  Lanes<std::int32_t, capacity> spike_steps = {};

  /// Copied from the targets of the synapses being looked up.
  Lanes<std::array<double, 4>, look_up_size> latest = {};
  Lanes<std::uint64_t, look_up_size> newer = {};  ///< How many recent spikes came after the source's last.
};

}  // namespace spikemux::sim
