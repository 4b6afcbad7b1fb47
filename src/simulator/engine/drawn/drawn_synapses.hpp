// The synapses of one process that are drawn at each spike. Of those, it keeps only a mark for each target.
#pragma once

#include <deque>

#include "simulator/engine/layout/input_geometry.hpp"
#include "simulator/engine/layout/share.hpp"
#include "simulator/wiring/by_source/tile_drawer.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::sim {

class DrawnSynapses {
 public:
  /// For all projections that are `by_source`. The share has blocks.
  DrawnSynapses(const Model& model, const Share& share, Workers& workers);

  /// Each has some synapses, and its targets lie in one population.
  std::span<const DrawnFeed> feeds(std::uint32_t block) const { return feeds_[block]; }
  std::vector<SourceRange> sources() const;
  Step longest_delay() const;
  /// A tile counts in the process of its first target.
  std::uint64_t synapses() const;
  /// Adds those whose deliveries have to wait in queues.
  void count_queued(const InputGeometry& geometry, std::span<double> by_port) const;
  std::uint64_t bytes() const { return bytes_; }

 private:
  std::deque<DrawnProjection> projections_;
  std::vector<std::vector<DrawnFeed>> feeds_;
  std::map<const DrawnProjection*, std::uint64_t> synapses_;
  std::uint64_t bytes_ = 0;
};

}  // namespace spikemux::sim
