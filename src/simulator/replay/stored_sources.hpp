// What a checkpoint says of the sources of one learning type, for a reader that builds no network.
#pragma once

#include <vector>

#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/synapses.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

class StoredSources {
 public:
  /// At step 0. Keeps the reference.
  StoredSources(const Model& model, SynapseType type);

  void load_traces(ItemReader& items, Slices slices);
  /// Does nothing unless the type has a modulator.
  void load_modulation(ItemReader& items);

  const SourceTrace& trace(SourceId source) const { return traces_[source - first_]; }
  const Modulations& modulations() const { return modulations_; }

 private:
  const Model& model_;
  SynapseType type_;
  SourceRanges sources_;
  SourceId first_ = 0;
  std::vector<SourceTrace> traces_;
  Modulations modulations_;
};

}  // namespace spikemux::sim
