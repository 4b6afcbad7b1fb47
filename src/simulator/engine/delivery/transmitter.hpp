// Passes spikes through synapses of any model, a batch of rows at a time.
#pragma once

#include <optional>
#include <vector>

#include "simulator/engine/delivery/learner.hpp"

namespace spikemux::sim {

/// One worker's.
class Transmitter {
 public:
  /// `history` may be null if no synapse learns.
  Transmitter(Network& network, Worker worker, const SpikeHistory* history, bool audit);

  /// Calls `deliver` with batches whose weights are what the targets are to add: the effective ones, or 1 for
  /// a parrot.
  void transmit(SynapseType type, std::span<const RowSpike> rows,
                const std::function<void(DeliveryBatch&)>& deliver);

  /// The audit's digest of the deliveries since set_digest(0).
  Digest digest() const { return digest_; }
  void set_digest(Digest digest) { digest_ = digest; }

 private:
  /// Returns each row's release.
  std::span<const double> apply_release(SynapseStore& store, std::span<const RowSpike> rows,
                                        DeliveryBatch& batch);
  void audit(SynapseType type, std::span<const RowSpike> rows, const DeliveryBatch& batch);
  void count_for_parrots(DeliveryBatch& batch);

  Network& network_;
  Worker worker_;
  bool audit_;
  Digest digest_ = 0;
  std::vector<NeuronRange> parrots_;  // ascending
  std::optional<Learner> learner_;
  TraceBatch traces_;
  DeliveryBatch batch_;
};

}  // namespace spikemux::sim
