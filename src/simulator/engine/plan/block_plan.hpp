// What a process whose neurons come in blocks needs beside its synapses, predicted from the model.
#pragma once

#include "simulator/engine/layout/feeds.hpp"
#include "simulator/engine/layout/input_geometry.hpp"

namespace spikemux::sim {

struct BlockPlan {
  struct OfType {
    double synapses = 0;  ///< Onto a sample of the blocks.
    double sources = 0;   ///< As in BlockRows::sources().
  };

  BlockPlan(const Model& model, const RowTypes& row_types, const InputGeometry::Process& process,
            const EngineOptions& options, const Placement& placement, Rank rank);

  /// If that share of all neurons fires in an interval.
  double buffer_bytes(double firing_share) const;

  double index_bytes = 0;
  double counter_bytes = 0;  ///< During the build.
  double heard_sources = 0;
  bool has_pool = false;
  std::vector<OfType> types;    ///< By row type.
  std::vector<Feed> all_feeds;  ///< Of the sampled blocks and the pool.
  /// Of all synapses' delays, the share of those that wait in queues.
  double queued_share = 0;
};

}  // namespace spikemux::sim
