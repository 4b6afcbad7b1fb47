// What a replay knows of the targets of learning synapses.
#pragma once

#include <vector>

#include "simulator/dynamics/synapses.hpp"
#include "simulator/replay/lanes.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// Some neurons, by position. They come in parts, which different workers may change at the same time.
class ReplayTargets {
 public:
  /// Leads to one neuron's gaps, which begin with the oldest spike that a synapse may ask about.
  struct alignas(32) TargetGaps {
    const Gap* present = nullptr;  ///< The one in which the spikes that were taken last begin.
    double exponent = 0;
    std::uint32_t spikes = 0;  ///< Of those.
    std::array<Step, 3>
        before{};  ///< The spikes before them, newest first, and then zeros. So most searches end here.
  };

  /// At step 0. Keeps `neurons`.
  ReplayTargets(const Model& model, std::span<const SourceId> neurons, std::size_t parts);

  /// Takes StoredNeuron::history.
  void load(std::uint32_t position, ByteView history);
  /// Forgets the earlier spikes outside `needed`, and takes the next.
  void take(std::size_t part, std::span<const Interval> needed, const SpikeTrains& spikes);

  const TargetGaps& operator[](std::uint32_t position) const { return targets_[position]; }

 private:
  std::span<const SourceId> neurons_;
  SpikeHistory history_;
  // Synapses read both at random, so small pages would cost a page walk for each.
  LargeArray<TargetGaps> targets_;
  std::vector<LargeArray<Gap>> gaps_;  // by part
};

}  // namespace spikemux::sim
