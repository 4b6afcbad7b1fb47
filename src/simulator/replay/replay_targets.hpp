// What a replay knows of the targets of learning synapses.
#pragma once

#include <array>
#include <vector>

#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/replay/part_spikes.hpp"
#include "simulator/replay/replayed_rounds.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// The time up to one of a neuron's spikes. A neuron's gaps lie side by side, so each starts where the one
/// before ends; before the first stands one that only has that end. Steps are doubles here, in which they are
/// exact.
struct alignas(16) Gap {
  /// The end after a neuron's last spike.
  static constexpr double never = 0x1p40;

  double end = 0;
  /// At its start: a target's trace, which is 0 only before its first spike, or a source's, for pair STDP
  /// times lambda.
  double trace = 0;
};

/// Some neurons, by position. They come in groups, which different workers may change at the same time.
class ReplayTargets {
 public:
  /// Leads to one neuron's gaps, which begin with the oldest spike that a synapse may ask about.
  struct alignas(32) TargetGaps {
    /// The spikes before `present`, newest first, and then zeros. So most searches end here.
    std::array<std::int32_t, 6> before{};
    const Gap* present = nullptr;  ///< The one in which the spikes that were taken last begin.
  };

  /// Keeps all but the last. The history is of those neurons, and gets the spikes that are taken. Only the
  /// neurons at these `positions` are targets.
  ReplayTargets(const Model& model, std::span<const SourceId> neurons,
                std::span<const std::uint32_t> positions, SpikeHistory& history, std::size_t groups);

  /// Takes a neuron's item of `past.step`, if it has learning synapses and the model has_normalization().
  void load_factors(std::uint32_t position, const Past& past, ByteView item);
  /// Before the groups take the spikes of a part with these steps.
  void begin(Interval steps, Step last_of_stage);
  /// Makes gaps of the part's spikes, and of the earlier ones: of all, or `only` those.
  void take(std::size_t group, const PartSpikes& spikes, const NeededSpikes* only = nullptr);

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
  std::span<const Gap> gaps_of(std::uint32_t position) const { return all_gaps_[position]; }
  /// See SpikeHistory::Impl::decays().
  std::span<const double> decays() const { return decays_; }
  /// At the start of one of that target's gaps, without the spikes of that very step.
  double trace_before(std::uint32_t position, const Gap* gap) const {
    return present_traces_before_[position][gap - targets_[position].present];
  }
  /// In step `now`, without its spikes. That must not lie beyond the gap.
  double trace_at(std::uint32_t position, const Gap* gap, double now, Counting counting) const;
  /// If the model has_slow_traces(): so many gaps behind each of that target's lies another, whose `end` is
  /// the slow trace of the spike which ends the first.
  std::size_t distance_to_slow_traces(std::uint32_t position) const { return slow_distances_[position]; }

 private:
  const Model& model_;
  std::span<const SourceId> neurons_;
  std::span<const std::uint32_t> positions_;
  RoundFactors factors_;
  std::vector<SynapseTypeSpec> types_;
  std::vector<ReplayedRounds> rounds_;  // by type
  SpikeHistory& history_;
  // Synapses read both at random, so small pages would cost a page walk for each.
  LargeArray<TargetGaps> targets_;
  std::vector<LargeArray<Gap>> gaps_;              // by group
  std::vector<LargeArray<double>> traces_before_;  // by group and gap
  std::vector<std::span<const Gap>> all_gaps_;
  std::vector<const double*> present_traces_before_;
  std::vector<std::size_t> slow_distances_;
  std::span<const double> decays_;
};

}  // namespace spikemux::sim
