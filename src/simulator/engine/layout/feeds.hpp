// What reaches a block of consecutive neurons, known without drawing anything.
#pragma once

#include "simulator/engine/layout/row_types.hpp"

namespace spikemux::sim {

/// The synapses of one row type from a range of sources to a block.
struct Feed {
  SynapseType type = 0;
  SourceRange sources;
  Step min_delay = 0;
  Step max_delay = 0;
  double synapses = 0;  ///< Expected.
};

/// By type and then by source. Projections whose sources overlap make one feed.
std::vector<Feed> feeds_of(const Model& model, const RowTypes& row_types, NeuronRange block);

}  // namespace spikemux::sim
