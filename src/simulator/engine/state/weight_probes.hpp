// A fixed sample of each learning projection's weights. It is the same on every layout.
#pragma once

#include "simulator/engine/rows/network.hpp"
#include "simulator/model/vitals.hpp"

namespace spikemux::sim {

class WeightProbes {
 public:
  /// Reads the rows of a few sources. Keeps both references.
  WeightProbes(Network& network, Workers& workers);

  /// Collective. No delivery may be under way.
  std::vector<WeightSigns> read(Communicator& communicator, Step step) const;

 private:
  struct Probe {
    const WeightInRecord* weight;
    std::size_t group;
  };

  /// Collective. Two sums for each group, of what `terms` makes of its weights.
  template <class Terms>
  std::vector<double> sum_up(Communicator& communicator, const Terms& terms) const;

  const Model& model_;
  Workers& workers_;
  std::vector<WeightGroup> groups_;
  std::vector<std::vector<Probe>> probes_;  // by worker
};

}  // namespace spikemux::sim
