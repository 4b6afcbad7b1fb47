// What a process whose neurons come in blocks needs beside its synapses, predicted from the model.
#pragma once

#include "simulator/engine/layout/input_geometry.hpp"
#include "simulator/engine/layout/row_types.hpp"

namespace spikemux::sim {

struct BlockPlan {
  BlockPlan(const Model& model, const RowTypes& row_types, const InputGeometry& geometry,
            const EngineOptions& options, const Placement& placement, Rank rank);

  /// If that share of all neurons fires in an interval.
  double buffer_bytes(double firing_share) const;

  double index_bytes = 0;
  double counter_bytes = 0;  ///< For each worker, during the build.
  double heard_sources = 0;
  double traced_sources = 0;  ///< Counted once for each type.
  /// Of all synapses' delays, the share of those that wait in queues.
  double queued_share = 0;
};

}  // namespace spikemux::sim
