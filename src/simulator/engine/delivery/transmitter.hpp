// Passes spikes through synapses of any model, a batch of rows at a time.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "simulator/dynamics/learning/weight_events.hpp"
#include "simulator/engine/delivery/individual_rows.hpp"
#include "simulator/engine/delivery/learner.hpp"

namespace spikemux::sim {

/// One worker's.
class Transmitter {
 public:
  /// Gets batches whose weights are what the targets are to add: the effective ones, or 1 for a parrot.
  using Deliver = std::function<void(SynapseType type, DeliveryBatch& batch)>;

  /// `history` may be null if no synapse learns.
  Transmitter(Network& network, Worker worker, const SpikeHistory* history, bool audit, Deliver deliver);
  Transmitter(const Transmitter&) = delete;

  /// Rows of blocks come with arrivals, by their ids, if they have traces. Any others have traces of their
  /// own.
  void transmit(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals = nullptr);
  /// For a type that can_pass_again(). Learning synapses stay as they are, and give their weights as float32.
  void transmit_again(SynapseType type, std::span<const RowSpike> rows);
  /// Some learning synapses are passed only by this, or by a later transmit().
  void finish();
  /// Throws BrokenWeight if it has delivered one since clear().
  void check_weights() const;

  /// The audit's digest of the deliveries since clear().
  Digest digest() const { return digest_; }
  /// What the weight_recorders have seen. The caller empties it.
  std::vector<WeightEvent>& events() { return events_; }
  /// Also forgets what finish() would pass.
  void clear();

 private:
  void transmit_individually(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals);
  void pass_on(SynapseType type, std::span<const RowSpike> rows, std::span<const double> releases,
               DeliveryBatch& batch);
  std::span<const Arrival> pass_traces(SynapseStore& store, std::span<const RowSpike> rows);
  void audit(SynapseType type, std::span<const RowSpike> rows, const DeliveryBatch& batch);
  void record(SynapseType type, std::span<const RowSpike> rows, const DeliveryBatch& batch);
  void count_for_parrots(DeliveryBatch& batch);

  Network& network_;
  Worker worker_;
  bool audit_;
  Deliver deliver_;
  Digest digest_ = 0;
  const SynapseTypeSpec* broken_ = nullptr;  // by a release
  std::vector<const Recorder*> recorders_;   // of weights
  std::vector<WeightEvent> events_;
  std::vector<NeuronRange> parrots_;  // ascending
  std::optional<Learner> learner_;
  const SpikeHistory* history_;
  std::map<SynapseType, IndividualRows> individual_;  // by row type
  std::vector<RowSpike> singles_;
  std::vector<RowSpike> common_rows_;
  std::vector<Arrival> common_arrivals_;
  TraceBatch traces_;
  std::vector<double> releases_;
  DeliveryBatch batch_;
};

}  // namespace spikemux::sim
