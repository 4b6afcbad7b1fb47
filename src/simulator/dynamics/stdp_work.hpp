// What the parts of StdpRule share.
//
// A *pairing* is a synapse and one spike of its target that came after the source's previous spike, the
// *origin*. Each pairing potentiates once. Steps are the target's here: the source's less the delay.
#pragma once

#include <optional>

#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/stdp_rule.hpp"
#include "spikemux/large_array.hpp"

namespace spikemux::sim {

/// Keeps the contents.
template <class T>
void make_room(LargeArray<T>& array, std::size_t size) {
  if (size <= array.size()) return;
  LargeArray<T> larger(size + size / 2, RaggedEnd::small_pages);
  std::ranges::copy(array, larger.begin());
  array = std::move(larger);
}

/// A synapse's place on its walk back through the recent spikes. The high half is the origin. The low half is
/// the spike's word in the history's `recent`, plus `walk_bit`. That bit puts the low half above any step, so
/// one comparison of 64 bits tells whether a step in another number's high half is after the origin.
using Walk = std::int64_t;
inline constexpr Walk walk_bit = Walk{1} << 31;

/// Pairings with recent spikes, round by round. Round 1 has each synapse's newest, round 2 the one before for
/// those that have one, and so on. Every round starts at a whole vector.
struct Rounds {
  /// A walk starts at one of the two newest spikes, and reads one spike ahead.
  static constexpr std::size_t most = RecentSpikes::size - 2;

  LargeArray<double> weights;
  LargeArray<double> gains;            ///< lambda * K
  LargeArray<std::int64_t> ages;       ///< The low half: steps from the origin to the spike.
  LargeArray<std::uint8_t> have_more;  ///< For each vector: the lanes that are also in the next round.
  LargeArray<Walk> walks;              ///< Only of the newest round.

  void make_room_for(std::size_t pairings) {
    make_room(weights, pairings);
    make_room(gains, pairings);
    make_room(ages, pairings);
    make_room(have_more, pairings);
  }
};

/// A synapse's pairings that the recent spikes do not cover. They come before any in the rounds.
struct Chain {
  double* weight;
  double gain;
  std::int64_t origin;
  const std::int32_t* next;  ///< In the target's PastSpikes.
  const std::int32_t* end;
};

/// What synapses of one step and delay see of each target, by position less the first.
struct SharedTargets {
  Step step = 0;  ///< 0 if there are none.
  Step delay = 0;
  LargeArray<double> traces;
  LargeArray<Walk> walks;  ///< With the spike's step in place of an origin. -1 if it needs a search.
};

struct StdpWork {
  const SpikeHistory::Impl& history;
  /// The trace_exponent of all targets. It is set only where their NewestSpikes are to be read.
  std::optional<double> common_exponent = {};
  StdpSynapse parameters = {};
  double source_exponent = 0;  ///< trace_exponent() of tau_plus.
  Step horizon = 0;

  /// How far a pass over the batch has come.
  struct Position {
    const StdpRow* row = nullptr;
    std::size_t lane = 0;     ///< Every row starts at a whole vector.
    std::size_t pairing = 0;  ///< In round 1.
  };
  Position looked_up = {};
  Position depressed = {};

  LargeArray<double> traces = {};        ///< By lane: the target's, as the synapse sees it.
  LargeArray<std::uint8_t> paired = {};  ///< For each vector: the lanes that are in round 1.
  LargeArray<double> exponents = {};     ///< By which the traces of one call's rows are still to decay.

  /// Lanes of a row's vector whose targets' recent spikes do not tell enough.
  struct Search {
    std::uint32_t first;
    std::uint32_t lanes;
  };
  LargeArray<Search> searches = {};

  Rounds rounds = {};
  std::vector<Chain> chains = {};
  LargeArray<double> chain_columns = {};
  SharedTargets shared = {};
  LinePrefetcher prefetcher = {};

  /// Of the target's spikes before `end`, those from the origin to the horizon.
  void add_chain(double* weight, double gain, std::int64_t origin, const PastSpikes& past,
                 const std::int32_t* end) {
    const std::int32_t* next = first_after(past.steps.data(), end, origin);
    if (next != end && end[-1] > origin + horizon) end = first_after(next, end, origin + horizon);
    if (next != end) chains.push_back({weight, gain, origin, next, end});
  }
};

}  // namespace spikemux::sim
