// The Wmax that [[synapse_values]] give to single synapses, for a reader without a network.
#pragma once

#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/model/synapse_values.hpp"

namespace spikemux::sim {

/// For one pass over a type's targets, which any threads may share. It keeps the model's sections.
class OwnWmax {
 public:
  OwnWmax(const Model& model, SynapseType type);

  bool any() const { return !sections_.empty(); }
  /// Beside all of the type's connections onto the target, of which each pair's are in the wiring's order.
  /// NaN for one without.
  std::vector<double> of(SourceId target, std::span<const Connection> list);

 private:
  struct Section {
    const SynapseChoice& choice;
    const SynapseValues::Column& column;
    ValueFinder finder;
  };

  std::vector<Section> sections_;
};

}  // namespace spikemux::sim
