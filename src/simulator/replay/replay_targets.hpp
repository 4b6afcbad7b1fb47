// What a replay knows of the targets of learning synapses.
#pragma once

#include <vector>

#include "simulator/dynamics/synapses.hpp"
#include "simulator/replay/lanes.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// Some neurons, by position. They come in parts, which different workers may change at the same time.
class ReplayTargets {
 public:
  /// One neuron's gaps, from the oldest spike that a synapse may ask about to the last of those taken.
  struct alignas(32) Target {
    const Gap* first = nullptr;
    const Gap* present = nullptr;  ///< The one in which the spikes that were taken last begin.
    const Gap* last = nullptr;
    double exponent = 0;
  };

  /// At step 0. Keeps `neurons`.
  ReplayTargets(const Model& model, std::span<const SourceId> neurons, std::size_t parts);

  /// Takes StoredNeuron::history.
  void load(std::uint32_t position, ByteView history);
  /// Forgets the earlier spikes outside `needed`, and takes the next.
  void take(std::size_t part, std::span<const Interval> needed, const SpikeTrains& spikes);

  const Target& operator[](std::uint32_t position) const { return targets_[position]; }

 private:
  std::span<const SourceId> neurons_;
  SpikeHistory history_;
  std::vector<Target> targets_;
  std::vector<std::vector<Gap>> gaps_;  // by part
};

}  // namespace spikemux::sim
