// What StdpRule hands to its vector code.
#pragma once

#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/stdp_rule.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

struct PairingsAt {
  double* weights;
  double* gains;
  double* ages;
  std::uint64_t* spikes;

  PairingsAt operator+(std::size_t i) const { return {weights + i, gains + i, ages + i, spikes + i}; }
};

/// Pairs of a synapse and a spike of its target that came after the source's previous spike. They lie round
/// by round: round 1 has each synapse's newest such spike, round 2 the one before for those that have one,
/// and so on. Every round starts at a whole vector.
struct Pairings {
  LargeArray<double> weights;
  LargeArray<double> gains;  ///< lambda * K
  LargeArray<double> ages;   ///< In steps, of the source's previous spike when the synapse saw this one.
  LargeArray<std::uint64_t>
      spikes;  ///< The address of the spike's step. Those of later rounds share one place.
  LargeArray<std::uint8_t> have_more;  ///< For each vector: the lanes that are also in the next round.

  PairingsAt at(std::size_t i, std::size_t j) { return {&weights[i], &gains[i], &ages[i], &spikes[j]}; }
  /// Keeps the contents.
  void reserve(std::size_t size);
  std::size_t capacity() const { return weights.size(); }
};

struct StdpWork {
  const SpikeHistory::Impl& history;
  StdpSynapse parameters = {};
  double source_exponent = 0;  ///< trace_exponent() of tau_plus.
  double horizon = 0;

  /// How far a pass over the batch has come.
  struct Progress {
    const StdpRow* row = nullptr;
    std::size_t lane = 0;     ///< Every row starts at a whole vector.
    std::size_t pairing = 0;  ///< In round 1.
  };
  Progress looked_up = {};
  Progress depressed = {};

  LargeArray<double> traces = {};        ///< By lane: the target's, as the synapse sees it.
  LargeArray<std::uint8_t> paired = {};  ///< For each vector: the lanes that are in round 1.
  LargeArray<double> piece = {};  ///< For the rows of one call: the traces' exponents, or the new weights.

  Pairings candidates = {};
  Pairings pairings = {};
  std::vector<std::size_t> round_starts = {};
  LinePrefetcher prefetcher = {};
};

}  // namespace spikemux::sim
