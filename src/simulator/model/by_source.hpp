// Which projections `wiring = "by-source"` applies to. A seed's network depends on it, so it never changes.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Sets Projection::by_source where that is possible. It goes by nothing that a branch may change.
void wire_by_source(Model& model);

/// Whether one pair may have several of the projection's synapses.
inline bool may_repeat_pairs(const Projection& projection) {
  return projection.allow_multapses && projection.rule != Rule::pairwise_bernoulli;
}

}  // namespace spikemux::sim
