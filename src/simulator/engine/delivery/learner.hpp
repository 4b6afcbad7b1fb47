// Takes rows of learning synapses through the STDP kernel.
#pragma once

#include <vector>

#include "simulator/dynamics/learning/stdp_kernel.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// One worker's.
class Learner {
 public:
  /// Gets some rows, and their synapses with the effective weights, not yet located.
  using Take = std::function<void(SynapseType type, std::span<const RowSpike> rows, DeliveryBatch& batch)>;

  /// `take` gets no rows, unless it lists them or their store has doubles.
  Learner(Network& network, Worker worker, const SpikeHistory& history, bool lists_rows, Take take);

  /// For rows of one block, by ascending slot and step. A row's id is its index among the arrivals.
  void add(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals);
  /// For rows in any order but that of each one's spikes, with an arrival for each.
  void add_unsorted(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals);
  void finish() { kernel_.finish(); }
  void clear() {
    kernel_.clear();
    broken_ = nullptr;
  }
  /// Throws BrokenWeight if it has delivered one since clear().
  void check_weights() const;

 private:
  Network& network_;
  Worker worker_;
  bool lists_rows_;
  const SynapseTypeSpec* broken_ = nullptr;
  DeliveryBatch deliveries_;
  StdpKernel kernel_;
  std::vector<RowSpike> sorted_;
  std::vector<RowSpike> repeats_;
};

}  // namespace spikemux::sim
