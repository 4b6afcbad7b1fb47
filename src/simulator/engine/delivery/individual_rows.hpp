// Passes a spike through a row of an individual type, one synapse at a time.
#pragma once

#include <vector>

#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// One worker's, for one row type. It lasts until the model is edited.
class IndividualRows {
 public:
  /// `history` may be null unless the type learns.
  IndividualRows(SynapseStore& store, double step_ms, const SpikeHistory* history);
  IndividualRows(const IndividualRows&) = delete;

  /// Whether none of its synapses has anything of its own.
  bool is_common(const Row& row) const;
  /// Changes the weights of a row that learns, and puts them into its unpacked `batch`.
  void learn(const RowSpike& row, const SourceTrace& before, DeliveryBatch& batch);
  /// For short-term plasticity: makes a row of each synapse, and gives its release.
  void release(const RowSpike& row, const SourceTrace& before, std::vector<RowSpike>& singles,
               std::vector<double>& releases);

 private:
  struct Column {
    const OwnValues* own;
    double common;
    double* in_use;
    bool shapes_trace;
  };

  /// Gives `type_` the synapse's parameters. Returns its own trace, or null if its source's serves.
  SourceTrace* turn_to(Slot slot, const SourceTrace& of_source);

  SynapseStore& store_;
  double step_ms_;
  const SpikeHistory* history_;
  SynapseTypeSpec type_;
  std::vector<Column> columns_;
};

}  // namespace spikemux::sim
