// Finds the rates for the made-up spikes, by untimed runs of the rank. The model must record all neurons.
#pragma once

#include "launch/rehearsal/lone_rank.hpp"

namespace spikemux::launch {

class WarmUp {
 public:
  /// The rank must be at step 0.
  explicit WarmUp(LoneRank& rank);

  /// The activity at which the rank's neurons fire as the others do. It lets the rates that are not
  /// `known` follow theirs, so they must be a fair sample of every population.
  Activity settle(const PartialActivity& known);

  /// `activity` with the same mean, but with the share of inhibition at which the rank's neurons have that
  /// mean too. In a balanced network they would otherwise fall silent or race: an error of 1% between
  /// excitation and inhibition changes their rate by 10% or more.
  Activity balance(const Activity& activity);

 private:
  /// Populations that share one rate.
  struct AlikePopulations {
    std::vector<std::size_t> populations;
    double neurons = 0;  ///< On this rank.
  };

  /// Runs on for `span_ms`. `see` gets each interval's spikes, and may change the others' `activity`.
  void play(double span_ms, const Activity& activity, const std::function<void(std::span<const Spike>)>& see);
  /// The populations of unknown rate that have a neuron here. Excitatory and inhibitory ones are often alike,
  /// and a chance difference of 2% between their samples would move all rates by 15%.
  std::vector<AlikePopulations> group_alike(const PartialActivity& known) const;
  /// Runs on while each group's rate in `activity` follows its neurons here. Returns their mean.
  Activity follow(double span_ms, const std::vector<AlikePopulations>& groups, Activity& activity);
  /// The number of its neurons on this rank.
  double size_of(std::size_t population) const {
    return static_cast<double>(starts_[population + 1] - starts_[population]);
  }

  LoneRank& rank_;
  const sim::Model& model_;
  double interval_ms_;
  std::vector<SourceId> neurons_;
  std::vector<std::size_t> starts_;  // of each population in `neurons_`, and the end
  Step step_ = 0;
};

}  // namespace spikemux::launch
