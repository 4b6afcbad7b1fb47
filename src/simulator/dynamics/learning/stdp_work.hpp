// What the passes of StdpKernel share.
//
// A *pairing* is a synapse and one spike of its target that came after the source's previous spike, the
// *origin*. Each pairing potentiates once. Steps are the target's here: the source's less the delay.
#pragma once

#include <cstring>
#include <utility>

#include "simulator/dynamics/learning/spike_history.hpp"
#include "simulator/dynamics/learning/stdp_kernel.hpp"

namespace spikemux::sim {

/// A synapse has a lane in each column. If rows take whole vectors, some lanes have none.
inline constexpr std::size_t most_column_lanes = StdpBatch::capacity * 3 / 2;
template <class T>
struct alignas(line_bytes) Column : std::array<T, most_column_lanes + StdpBatch::slack> {};

/// A synapse's lane in the low half, and its row's in the high half.
using SynapseKey = std::int32_t;
/// A load of its own needs no shift.
inline std::size_t half_of(const SynapseKey& key, std::size_t half) {
  std::uint16_t bits = 0;
  std::memcpy(&bits, reinterpret_cast<const std::byte*>(&key) + half * sizeof bits, sizeof bits);
  return bits;
}
inline std::size_t synapse_of(const SynapseKey& key) { return half_of(key, 0); }
inline std::size_t row_of(const SynapseKey& key) { return half_of(key, 1); }

static_assert(sizeof(NewestSpikes) == 2 * sizeof(double));
inline std::size_t target_of(std::uint32_t entry) { return entry / 2; }

/// Pairings of different synapses.
struct Round {
  std::size_t size = 0;
  Column<SynapseKey> keys;
  Column<std::int32_t> ages;  ///< Steps from the origin to the spike.
};

/// Synapses whose targets have fired after the origin, and earlier than the spikes that were looked at.
struct OpenSynapses {
  std::size_t size = 0;
  Column<SynapseKey> keys;
  Column<std::int32_t> entries;
  Column<std::int32_t> origins;
  Column<std::int32_t> lasts;  ///< The last step in which a spike pairs.
};

/// A synapse's pairings before those of the rounds.
struct Chain {
  SynapseKey key;
  std::int32_t origin;
  const std::int32_t* next;  ///< In the target's PastSpikes.
  const std::int32_t* end;
};

/// See stdp_row_vectors-inl.hpp.
struct RowVectors {
  using Array = std::array<std::int32_t, StdpBatch::capacity / 8 + StdpBatch::slack>;

  std::size_t size = 0;  ///< 0 if the synapses have the lanes from 0 on.
  // Of each one's first lane, as if that were used.
  Array offsets;
  Array synapses;
  Array unused_lanes;
  Array keys;
};

struct StdpWork {
  /// Each pass takes so many synapses or pairings, and then calls fetch_some().
  static constexpr std::size_t stride = 128;

  /// A core has room for only some dozen requests, and waits when it makes more. So memory and arithmetic
  /// overlap only if the requests are spread over the work.
  void fetch_some() {
    for (std::size_t lines = lines_per_fetch;
         !unfetched.empty() && (lines -= unfetched.front()->fetch(lines)) > 0;)
      unfetched = unfetched.subspan(1);
  }

  /// For `trace_ages`. That of no spike may be any number.
  std::uint32_t oldest_age() const { return static_cast<std::uint32_t>(decays.size() - 1); }

  const SpikeHistory::Impl& history;
  double step_ms = 0;
  StdpDeliveries deliveries;
  std::span<const double> decays = history.decays();
  const StdpBatch* batch = nullptr;
  std::span<std::unique_ptr<StdpBatch>> unfetched = {};  ///< Batches that follow it.
  std::size_t lines_per_fetch = 16;
  Step horizon = 0;
  Counting target_counting = Counting::all;
  std::uint32_t cached_first_target = 0;  ///< Of the block whose spikes were last asked for.

  RowVectors row_vectors = {};
  std::size_t used_lanes = 0;  ///< Up to the last synapse's.
  // Without row vectors, copies of the last synapse fill its vector. They are written back too, so all passes
  // must take them.
  Column<std::int32_t> offsets = {};  ///< Of its record, without row vectors.
  Column<SynapseKey> keys = {};       ///< Also only without them.
  Column<std::int32_t> entries = {};  ///< Of its target's NewestSpikes, in doubles.
  Column<std::int32_t> nows = {};     ///< The step of its source's spike.
  Column<std::int32_t> origins = {};
  Column<double> weights = {};
  Column<double> traces = {};            ///< The target's, at first just after the last spike that counts.
  Column<std::int32_t> trace_ages = {};  ///< The steps since that spike, up to oldest_age().

  std::size_t overtaken_count = 0;
  Column<SynapseKey> overtaken = {};  ///< Synapses for which that is not the target's newest spike.
  OpenSynapses open = {};
  std::vector<Chain> chains = {};
  Round of_chains = {};
  /// Round 0 has the pairings with a target's newest spike, round 1 with the one before, and so on.
  std::array<Round, 1 + EarlierSpikes::size> rounds = {};
};

/// Reads the records, and finds the traces and the pairings.
void look_up(StdpWork& work);
/// For pair STDP: potentiates, depresses, and writes the records. Other rules have RuleChanges.
void change_weights(StdpWork& work);

}  // namespace spikemux::sim
