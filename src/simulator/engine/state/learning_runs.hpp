// The learning synapses of a process in the order of the stored lists, cut up for the workers that read them.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "simulator/engine/rows/network.hpp"
#include "simulator/replay/slices.hpp"

namespace spikemux::sim {

/// A run is neighbouring slots of one type. A worker that has rows of its own reads those. Rows that hold all
/// workers' synapses are cut into consecutive parts, one for each reader.
class LearningRuns {
 public:
  /// Gets some synapses' targets as positions, with the slack of a DeliveryBatch, and their weights.
  using Visit = std::function<void(std::span<const std::uint32_t> positions, LearnedWeights weights)>;

  /// `synapses` counts those of all slices.
  LearningRuns(Network& network, std::uint64_t synapses, Slices slices);

  /// Workers from this on read nothing.
  Worker readers() const { return static_cast<Worker>(kept_.size()); }
  /// Called by that worker.
  void read(Worker reader, const Visit& visit);

 private:
  struct SlotRun {
    SynapseType type;
    Slot first;
    Slot end;
  };

  void find_runs(Worker reader, const std::function<void(const SlotRun&)>& take) const;

  Network& network_;
  std::uint64_t synapses_;
  Slices slices_;
  /// By reader, so that later passes need not go through the rows. Not kept if that would take much memory.
  std::vector<std::optional<std::vector<SlotRun>>> kept_;
};

}  // namespace spikemux::sim
