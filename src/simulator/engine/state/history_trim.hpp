// Keeps the spike history of STDP targets from growing with the length of a run.
#pragma once

#include <functional>

#include "simulator/dynamics/learning/needed_spikes.hpp"
#include "simulator/engine/rows/network.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// Adds this process's synapses of these slices whose sources are silent, if `is_chosen` holds for those.
/// `model` is the network's, or its origin's.
void add_silent_rows(const Model& model, Network& network, Workers& workers, Slices slices,
                     NeededSpikes& needed, const std::function<bool(SourceId)>& is_chosen = {});

/// For the items of these slices at step `now`: those count all later spikes as young.
Step silent_before_in_items(const Model& model, Slices slices, Step now);

/// Young spikes are trimmed often, by NeededSteps. Older ones are *sifted* by NeededSpikes, which costs a
/// pass over the synapses of silent sources.
class HistoryTrim {
 public:
  /// Keeps the reference.
  explicit HistoryTrim(const Model& model);

  static bool is_due(Interval steps) { return has_multiple(steps, steps_between_trims); }
  /// For steps that are due: forgets spikes that no synapse of these slices will ask about. All spikes before
  /// `undelivered` have passed their synapses.
  void trim(Network& network, Workers& workers, Interval steps, Step undelivered, Slices slices,
            SpikeHistory& history);

 private:
  static constexpr Step steps_between_trims = 2000;
  static bool has_multiple(Interval steps, Step period) {
    return steps.last / period != (steps.first - 1) / period;
  }

  void trim_young(Network& network, Workers& workers, Step undelivered, SpikeHistory& history) const;
  void sift(Network& network, Workers& workers, Step undelivered, Slices slices, SpikeHistory& history);

  const Model& model_;
  Step young_steps_;        // also between two sifts, which thus hold up all processes in the same interval
  std::uint64_t kept_ = 0;  // by the last sift
};

}  // namespace spikemux::sim
