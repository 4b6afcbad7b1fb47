// The parts of a neuron's item that differ once connections were added or removed.
#pragma once

#include <map>
#include <optional>

#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/wiring/wiring.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::sim {

/// Any number of threads may call it, for the neurons of one process.
class RewiredItems {
 public:
  using Traces = std::vector<std::pair<SynapseType, SourceTrace>>;

  /// Keeps both models by reference.
  RewiredItems(const Model& before, const Model& now, const Placement& placement, Rank rank);

  /// The synapses that stay keep theirs, and new ones get their initial values.
  std::vector<double> weights(SourceId neuron, std::vector<double> before) const;
  /// A source's traces start anew for the types that were dormant.
  Traces traces(SourceId neuron, const Traces& before) const;
  /// Whether the item gets a history, which then is empty.
  bool begins_to_keep_spikes(SourceId neuron) const;

 private:
  std::vector<double> those_left(SourceId neuron, std::span<const double> before) const;

  const Model& now_;
  std::vector<SourceId> neurons_;
  std::vector<const Projection*> thinned_;  // the learning ones that have lost pairs
  std::optional<Wiring> old_wiring_;        // of the learning synapses, if any have gone
  std::optional<Wiring> new_wiring_;        // likewise, or else of those that have woken
  std::map<SynapseType, SourceRanges> traced_;
  std::vector<bool> was_dormant_;  // by type
  std::vector<bool> kept_spikes_;  // These two are beside the neurons, or empty.
  std::vector<bool> keeps_spikes_;
};

}  // namespace spikemux::sim
