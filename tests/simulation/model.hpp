// A small network in which any lost, repeated or late spike changes its targets for good.
#pragma once

#include <array>
#include <vector>

#include "simulation/chance.hpp"
#include "spikemux/run.hpp"

namespace spikemux::simulation {

struct Neuron {
  static constexpr Step max_delay = 8;

  std::uint64_t state = 0;
  std::array<std::uint64_t, max_delay> input{};  ///< By step of arrival, modulo max_delay.
  std::uint64_t learned = 0;                     ///< Follows from its sources' spikes.

  std::uint64_t digest() const { return state + learned; }
};

struct Model {
  static Model draw(Chance& chance);

  Neuron initial(SourceId id) const { return {mix(seed + id)}; }
  /// Returns how often the neuron fires.
  std::uint32_t update(Neuron& neuron, SourceId id, Step step) const;
  /// Returns what the delivery adds to the run's digest.
  Digest deliver(Neuron& target, SourceId target_id, Spike spike) const;
  static void learn(Neuron& target, Spike spike) { target.learned += mix(digest_of(spike)); }
  /// Whether update() then changes what is learned, in a way that no replay knows.
  bool is_changed_in(Step step) const { return has_changes && mix(seed ^ step) % (8 * interval_steps) == 0; }
  std::vector<SourceId> sources_of(SourceId target) const;
  RecordPolicy record_policy() const;

  std::uint64_t seed = 0;
  SourceId neurons = 0;
  unsigned in_degree = 0;
  unsigned fires_one_in = 0;
  Step interval_steps = 0;  ///< Also every delay.
  Step last_step = 0;
  Step burst_step = 0;  ///< All fire, and neuron 0 `burst_spikes` times.
  std::uint32_t burst_spikes = 0;
  std::size_t padding_bytes = 0;  ///< Of neuron 0's stored state.
  bool is_replayable = false;     ///< Whether checkpoints may leave out what is learned.
  bool has_slices = false;        ///< Whether they may hold a part of it.
  bool has_racks = false;         ///< Whether a lost disk takes those of the next machines with it.
  bool has_shards = false;        ///< Whether an eviction or a move leaves most neurons where they are.
  bool has_live_moves = false;    ///< Whether neurons often move, and what they have learned goes ahead.
  bool has_changes = false;       ///< Whether it is changed from outside, as by a script.
  bool keeps_steps = false;       ///< Whether most of its jobs keep checkpoints for branches.
  bool has_long_record = false;   ///< Whether its few spikes are spread and checked as a long record is.
};

/// The model's course, computed without the library.
class Reference {
 public:
  explicit Reference(const Model& model);

  std::uint64_t state(Step step, SourceId id) const { return states_[step][id]; }
  std::span<const Spike> record_through(Step step) const { return std::span(record_).first(spikes_[step]); }
  /// The number of deliveries of the spikes up to `step`, and their digest.
  const Totals& totals_through(Step step) const { return totals_[step]; }

 private:
  std::vector<Spike> record_;
  // By step.
  std::vector<std::vector<std::uint64_t>> states_;
  std::vector<std::size_t> spikes_;
  std::vector<Totals> totals_;
};

}  // namespace spikemux::simulation
