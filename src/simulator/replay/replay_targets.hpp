// What a replay knows of the targets of learning synapses.
#pragma once

#include <array>
#include <vector>

#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/replay/part_spikes.hpp"
#include "simulator/replay/replayed_rounds.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/replay.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::sim {

/// The time between two of a neuron's spikes. A neuron's gaps lie side by side, and a target's first starts
/// at 0.
struct alignas(16) Gap {
  /// The end after a target's last spike.
  static constexpr std::int32_t never = max_step;

  /// At its start: a target's trace, which is 0 only before its first spike, or a source's, for pair STDP
  /// times lambda.
  double trace = 0;
  std::int32_t start = 0;
  std::int32_t end = never;
};

/// Where a gap lies among others, in doubles. An address can have that factor, and so needs no shift.
using GapPlace = std::uint32_t;

inline constexpr GapPlace place_of_gap(std::size_t nth) {
  return static_cast<GapPlace>(nth * sizeof(Gap) / sizeof(double));
}

/// In an array of gaps, or in one that runs beside it.
template <class T>
const T* gap_at(const T* first, GapPlace place) {
  return reinterpret_cast<const T*>(reinterpret_cast<const std::byte*>(first) +
                                    place * (sizeof(T) / place_of_gap(1)));
}

/// Some neurons, by position.
class ReplayTargets {
 public:
  /// Leads to one neuron's gaps, which begin with the oldest spike that a synapse may ask about.
  struct alignas(32) TargetGaps {
    /// The spikes before `present`, newest first, and then no_spike. So most searches end here.
    std::array<std::int32_t, 7> before{};
    GapPlace present = 0;  ///< The one in which the spikes that were taken last begin.
  };

  /// Keeps all four. The history is of those neurons, and gets the spikes that are taken. Only the
  /// neurons at these `positions` are targets.
  ReplayTargets(const Model& model, std::span<const SourceId> neurons,
                std::span<const std::uint32_t> positions, SpikeHistory& history);

  /// For a target with so many spikes, of a part and before it.
  static double predict_bytes(const Model& model, double spikes);

  /// Takes a neuron's item of `past.step`, if it has learning synapses and the model has_normalization().
  void load_factors(std::uint32_t position, const Past& past, ByteView item);
  /// Before it takes the spikes of a part with these steps.
  void begin(Interval steps, Step last_of_stage);
  /// Makes gaps of the part's spikes, and of the earlier ones: of all, or `only` those. With `workers`, the
  /// targets are shared among them.
  void take(const PartSpikes& spikes, const NeededSpikes* only = nullptr, Workers* workers = nullptr);

  /// Makes a table of decays if the targets allow one, which pays from about a million deliveries.
  void tabulate_decays();

  /// Both for the steps that have begun.
  const SynapseTypeSpec& type(SynapseType type) const { return types_[type]; }
  const ReplayedRounds& rounds(SynapseType type) const { return rounds_[type]; }

  const SpikeHistory& history() const { return history_; }

  /// Both by position.
  std::span<const TargetGaps> gaps() const { return targets_; }
  std::span<const double> exponents() const;
  /// All of one neuron's, from the one that its oldest spike ends.
  std::span<const Gap> gaps_of(std::uint32_t position) const {
    return {gaps_.data() + firsts_[position], gaps_.data() + firsts_[position + 1]};
  }
  const Gap* gap(GapPlace place) const { return gap_at(gaps_.data(), place); }
  /// See SpikeHistory::Impl::decays().
  std::span<const double> decays() const { return decays_; }
  /// In step `now`, without its spikes. That must not lie beyond the gap.
  double trace_at(std::uint32_t position, const Gap* gap, double now, Counting counting) const;
  /// If the model has_slow_traces(): that of the spike which ends the gap.
  const double* slow_trace(GapPlace place) const { return gap_at(slow_traces_.data(), place); }

 private:
  void make_room();
  void fill_gaps(std::uint32_t position, std::span<const Step> steps, const NeededSpikes* only);

  const Model& model_;
  std::span<const SourceId> neurons_;
  std::span<const std::uint32_t> positions_;
  RoundFactors factors_;
  std::vector<SynapseTypeSpec> types_;
  std::vector<ReplayedRounds> rounds_;  // by type
  SpikeHistory& history_;
  // Synapses read both at random, so small pages would cost a page walk for each.
  LargeArray<TargetGaps> targets_;
  LargeArray<Gap> gaps_;
  LargeArray<double> slow_traces_;   // by gap
  std::vector<std::size_t> firsts_;  // of the gaps, by position, and one more
  std::span<const double> decays_;
};

}  // namespace spikemux::sim
