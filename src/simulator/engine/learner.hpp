// Takes rows of learning synapses through the STDP rule.
#pragma once

#include <vector>

#include "simulator/dynamics/stdp_rule.hpp"
#include "simulator/engine/network.hpp"

namespace spikemux::sim {

/// One worker's.
class Learner {
 public:
  /// Gets some rows, and their synapses with the effective weights, not yet located.
  using Take = std::function<void(std::span<const RowSpike> rows, DeliveryBatch& batch)>;

  Learner(Network& network, Worker worker, const SpikeHistory& history);

  /// Passes the rows' spikes, in order.
  void transmit(SynapseStore& store, std::span<const RowSpike> rows, const Take& take);

 private:
  void list_lines(SynapseStore& store, std::span<const RowSpike> rows);
  void learn(SynapseStore& store, std::span<const RowSpike> batch, const Take& take);

  Network& network_;
  Worker worker_;
  StdpRule rule_;
  TraceBatch traces_;

  std::vector<StdpRow> rows_;
  std::vector<std::size_t> lines_before_;
  std::size_t lines_listed_ = 0;
  const RowSpike* first_ = nullptr;
  DeliveryBatch batch_;
  std::vector<std::uint32_t> positions_;
  std::vector<Step> delays_;
};

}  // namespace spikemux::sim
