// What StdpRule hands to its vector code. Addresses are numbers here, so that vectors can hold them.
#pragma once

#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/tile_values.hpp"

namespace spikemux::sim {

/// With room for a whole vector at any position.
template <class T, std::size_t size>
struct alignas(64) Scratch : std::array<T, size + max_doubles> {};

/// Synapses of any rows whose targets are to be looked up. Steps are the target's: the source's less the
/// delay.
struct StdpQuestions {
  static constexpr std::size_t capacity = 64;

  std::size_t size = 0;
  Scratch<std::uint64_t, capacity> homes;    ///< The weight's address.
  Scratch<std::uint64_t, capacity> targets;  ///< That of the RecentSpikes.
  Scratch<double, capacity> weights;
  Scratch<double, capacity> gains;          ///< lambda * K
  Scratch<std::int32_t, capacity> origins;  ///< The source's previous spike ...
  Scratch<std::int32_t, capacity> nows;     ///< ... and its present one.

  Scratch<std::uint16_t, capacity> newer;           ///< Which recent spikes are after the origin.
  Scratch<std::array<double, 4>, capacity> latest;  ///< The second half of the RecentSpikes.
};

/// Synapses with target spikes still to go through.
struct StdpQueue {
  static constexpr std::size_t round_size = 128;  ///< A round starts when so many are queued.
  static constexpr std::size_t capacity = round_size + StdpQuestions::capacity;

  std::size_t size = 0;
  Scratch<std::uint64_t, capacity> homes;
  Scratch<std::uint64_t, capacity> next;  ///< The address of the next spike's step ...
  Scratch<std::uint64_t, capacity> ends;  ///< ... and where they end.
  Scratch<double, capacity> weights;
  Scratch<double, capacity> gains;
  Scratch<double, capacity> origins;

  Scratch<std::int32_t, capacity> steps;  ///< Within a round.
  Scratch<double, capacity> log_powers;
};

struct StdpWork {
  const SpikeHistory::Impl& history;
  StdpSynapse parameters = {};
  double source_exponent = 0;  ///< trace_exponent() of tau_plus.
  Step horizon = 0;

  /// For each synapse that was looked up, its target's trace, which is still to decay by the exponent.
  std::size_t looked_up = 0;
  LargeArray<double> traces = {};
  LargeArray<double> trace_exponents = {};

  StdpQuestions questions = {};
  StdpQueue queue = {};
};

}  // namespace spikemux::sim
