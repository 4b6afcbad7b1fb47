// Some synapses of one type, and how their weights are gone through on several threads.
#pragma once

#include <functional>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::sim {

/// An empty list leaves out none.
struct WeightChoice {
  SynapseType type = 0;
  std::vector<bool> projections = {};  ///< By position.
  std::vector<bool> sources = {};      ///< By neuron, as are the targets.
  std::vector<bool> targets = {};
};

inline bool is_chosen(const std::vector<bool>& list, std::size_t position) {
  return list.empty() || list[position];
}

/// `own_wmax` is NaN unless that synapse has a Wmax of its own.
using WeightTerm =
    std::function<void(Worker, SourceId source, SourceId target, double weight, double own_wmax)>;

/// Gives each of up to so many workers a portion of the targets at a time, by target and then by source. It
/// then calls `end_portion` on the caller's thread, in the targets' order.
using WeightScan = std::function<void(Worker workers, const WeightTerm& add,
                                      const std::function<void(Worker)>& end_portion)>;

}  // namespace spikemux::sim
