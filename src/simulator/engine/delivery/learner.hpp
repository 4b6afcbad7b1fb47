// Takes rows of learning synapses through the STDP kernel.
#pragma once

#include <vector>

#include "simulator/dynamics/stdp_kernel.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// One worker's. It holds its last batch back until it knows the next, whose records then come from memory
/// while it computes.
class Learner {
 public:
  /// Gets some rows, and their synapses with the effective weights, not yet located.
  using Take = std::function<void(SynapseType type, std::span<const RowSpike> rows, DeliveryBatch& batch)>;

  Learner(Network& network, Worker worker, const SpikeHistory& history, Take take);

  /// For rows of one block, by ascending slot and step. A row's id is its index among the arrivals.
  void add(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals);
  /// For rows in any order but that of each one's spikes, with an arrival for each.
  void add_unsorted(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals);
  /// Passes what was held back.
  void finish();
  /// Forgets that.
  void clear() { held_->clear(); }

 private:
  struct Batch : StdpBatch {
    SynapseType type = 0;
  };

  /// Passes the batch that was held back, and holds the next in its place.
  void move_on();

  Network& network_;
  Worker worker_;
  Take take_;
  StdpKernel kernel_;
  WaitingRows waiting_;
  std::unique_ptr<Batch> held_ = std::make_unique<Batch>();
  std::unique_ptr<Batch> next_ = std::make_unique<Batch>();
  std::vector<RowSpike> sorted_;
  std::vector<RowSpike> repeats_;
  DeliveryBatch deliveries_;
};

}  // namespace spikemux::sim
