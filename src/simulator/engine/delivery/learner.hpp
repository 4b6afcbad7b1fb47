// Takes rows of learning synapses through the STDP rule.
#pragma once

#include <vector>

#include "simulator/dynamics/stdp_rule.hpp"
#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

/// One worker's.
class Learner {
 public:
  /// Gets some rows, and their synapses with the effective weights, not yet located.
  using Take = std::function<void(std::span<const RowSpike> rows, DeliveryBatch& batch)>;

  Learner(Network& network, Worker worker, const SpikeHistory& history);

  /// Passes the rows' spikes, those of one row in order.
  void transmit(SynapseType type, std::span<const RowSpike> rows, const Take& take);

 private:
  /// What a type's synapses onto this worker's neurons have in common.
  struct Common {
    Step delay = 0;  ///< 0 if they differ, or if other workers read them too.
    Positions targets;
  };
  struct OfStep {
    std::size_t rows = 0;
    std::size_t synapses = 0;
    std::size_t next_place = 0;  ///< Among the sorted rows.
  };
  /// A few rows, whose arrays fit the first-level cache.
  struct Piece {
    std::span<const RowSpike> rows;
    bool shares;              ///< Whether they use StdpRule::look_up_shared.
    std::uint64_t lines_end;  ///< Where their lines end among the prefetcher's.
  };

  std::span<const RowSpike> sort_if_sharing_pays(const Common& common, std::span<const RowSpike> rows);
  /// Cuts a batch from the front of `rows` into pieces, and lists their lines.
  void plan_batch(SynapseStore& store, std::span<const RowSpike>& rows, std::vector<Piece>& pieces);
  void start_batch(SynapseStore& store);
  void look_up(SynapseType type, const Piece& piece, DeliveryBatch& batch);

  Network& network_;
  Worker worker_;
  std::vector<Common> common_;  // by type
  StdpRule rule_;
  TraceBatch traces_;

  std::vector<OfStep> steps_;
  std::vector<RowSpike> sorted_;
  std::vector<std::uint8_t> shares_;  // by row of sorted_; empty if the rows are not sorted
  std::vector<Piece> pieces_;
  std::vector<Piece> next_pieces_;
  std::vector<StdpRow> rows_;
  std::vector<DeliveryBatch> batches_;  // by piece
};

}  // namespace spikemux::sim
