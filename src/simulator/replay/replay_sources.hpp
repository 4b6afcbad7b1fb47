// What a replay knows of the sources of learning synapses.
#pragma once

#include <vector>

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/needed_steps.hpp"
#include "spikemux/replay.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::sim {

/// Every source's trace for every learning type, before the spikes that are replayed next.
class ReplaySources {
 public:
  /// At step 0. Keeps the reference.
  explicit ReplaySources(const Model& model);

  /// Takes StoredNeuron::traces from `in`. Different sources may be loaded at the same time.
  void load(SourceId source, ByteReader& in);

  const SourceTrace& trace(SynapseType type, SourceId source) const {
    return types_[type].traces[source - types_[type].first];
  }

  /// They may be loaded before begin().
  Modulations& modulations() { return modulations_; }
  const Modulations& modulations() const { return modulations_; }

  /// Before these spikes, which lie in one phase, are replayed.
  void begin(const SpikeTrains& spikes);
  /// Moves the sources of these slices on past the spikes. Returns the steps of the targets' spikes that
  /// later ones can still ask about.
  std::vector<Interval> pass(const SpikeTrains& spikes, Slices slices, Workers& workers);

 private:
  struct OfType {
    SourceId first = 0;
    std::vector<SourceTrace> traces;  // none unless it learns
  };

  const Model& model_;
  std::vector<OfType> types_;
  Modulations modulations_;
};

}  // namespace spikemux::sim
