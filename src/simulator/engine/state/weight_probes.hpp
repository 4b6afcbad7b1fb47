// A fixed sample of each learning projection's weights. It is the same on every layout.
#pragma once

#include "simulator/engine/rows/network.hpp"
#include "simulator/model/vitals.hpp"

namespace spikemux::sim {

class SpikeHistory;

class WeightProbes {
 public:
  /// Reads the learning rows that may have a probe. Keeps both references.
  WeightProbes(Network& network, Workers& workers);

  /// Collective. No delivery may be under way. `history` is null only if nothing learns.
  std::vector<WeightSigns> read(Communicator& communicator, const SpikeHistory* history, Step step);

 private:
  struct Probe {
    Slot slot;
    const SourceTrace* source;
    std::uint32_t target;  ///< A position.
    Step delay;
    std::uint32_t group;
    SynapseType row_type;
  };

  /// Collective. Two sums for each group, of what `terms` makes of its probes.
  template <class Terms>
  std::vector<double> sum_up(Communicator& communicator, const Terms& terms);

  Network& network_;
  Workers& workers_;
  std::vector<WeightGroup> groups_;
  std::vector<std::vector<Probe>> probes_;  // by worker
};

}  // namespace spikemux::sim
