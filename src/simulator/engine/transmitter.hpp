// Passes spikes through synapses of any model, a batch of rows at a time.
#pragma once

#include <memory>
#include <vector>

#include "simulator/engine/network.hpp"

namespace spikemux::sim {

/// One worker's. Plain static synapses do not need it: they go from their records straight to the input.
class Transmitter {
 public:
  /// Enough to fill the vectors of the STDP rule, and few enough to stay in the cache.
  static constexpr std::size_t batch_synapses = 1024;

  /// `history` may be null if no synapse learns.
  Transmitter(Network& network, Worker worker, const SpikeHistory* history, bool audit);

  /// Whether a type's records cannot be delivered as they are.
  bool needed_for(SynapseType type) const { return needed_[type] != 0; }

  /// Takes rows off the front of `rows` and returns them. Their synapses are then in addresses() and
  /// weights().
  std::span<const RowSpike> transmit(SynapseType type, std::span<const RowSpike>& rows);
  const std::uint32_t* addresses() const { return addresses_.data(); }
  /// What the targets are to add: the effective weight, or 1 for a parrot.
  const float* weights() const { return weights_.data(); }

  /// The audit's digest of the deliveries since clear_digest().
  Digest digest() const { return digest_; }
  void clear_digest() { digest_ = 0; }

 private:
  std::span<const RowSpike> take_batch(SynapseStore& store, std::span<const RowSpike>& rows);
  void decode(const SynapseStore& store, std::span<const RowSpike> batch);
  void apply_release(SynapseStore& store, std::span<const RowSpike> batch);
  void apply_stdp(SynapseType type, std::span<const RowSpike> batch);
  void audit(SynapseType type, std::span<const RowSpike> batch);
  void count_for_parrots();

  Network& network_;
  Worker worker_;
  const SpikeHistory* history_;
  bool audit_;
  Digest digest_ = 0;
  std::vector<std::uint8_t> needed_;              // by type
  std::vector<std::uint8_t> reaches_parrots_;     // by type
  std::vector<NeuronRange> parrots_;              // ascending
  std::vector<std::unique_ptr<StdpRule>> rules_;  // by type, made when first used

  // The batch, synapse by synapse. They only grow.
  std::size_t size_ = 0;
  std::vector<std::uint32_t> addresses_;
  std::vector<float> weights_;
  std::vector<std::uint32_t> positions_;
  std::vector<Step> delays_;
  std::vector<StdpRow> stdp_rows_;
};

}  // namespace spikemux::sim
