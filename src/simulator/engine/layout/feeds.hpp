// What reaches a block of consecutive neurons, known without drawing anything.
#pragma once

#include "simulator/engine/layout/row_types.hpp"

namespace spikemux::sim {

/// The synapses of one row type from a range of sources to a block.
struct Feed {
  SynapseType type = 0;
  SourceRange sources;
  /// From the shortest, to one that few exceed.
  Interval delays;
  Step max_delay = 0;
  double synapses = 0;     ///< Expected.
  double longest_row = 0;  ///< No source expects more.

  double mean_row() const { return synapses / (sources.end - sources.first); }
  /// How many of a row's synapses fall due in one interval.
  double mean_part_due(Step interval_steps) const {
    return mean_row() * interval_steps / (delays.steps() + interval_steps - 1);
  }
};

/// One projection's, without its type. It may have no synapses.
Feed feed_of(const Model& model, const Projection& projection, NeuronRange block);
/// By type and then by source. Projections whose sources overlap make one feed, and so do small neighbours.
/// Those that are `by_source` have no rows, and are left out.
std::vector<Feed> feeds_of(const Model& model, const RowTypes& row_types, NeuronRange block);

/// By type and then by source. Those whose sources overlap are joined.
std::vector<Feed> without_overlaps(std::vector<Feed> feeds);

/// The shortest delay that is a bound for at least half of all synapses.
Step near_delay(const Model& model);

}  // namespace spikemux::sim
