// Finds the rows of the spikes that blocks pull, and shares that work out.
//
// A block's feeds are cut into *pieces* of about equal work. A worker takes those of its own blocks, and then
// any that are left, so a block whose area bursts is read by many. A piece is *late* if all its delays are
// two intervals or more. The next update cannot need it, so it is read during the next exchange.
#pragma once

#include "simulator/engine/delivery/deliverer.hpp"
#include "simulator/engine/delivery/pulled_traces.hpp"
#include "simulator/engine/layout/claims.hpp"

namespace spikemux::sim {

class BlockReader {
 public:
  BlockReader(Network& network, const DeliveryLimits& limits);

  /// Before each read() or read_late(), while no worker is in one.
  void offer(Worker worker) {
    early_.claims.offer(worker, early_.pieces[worker].size());
    late_.claims.offer(worker, late_.pieces[worker].size());
  }
  /// Called by all workers, after their contributions. Returns the time spent in the exchange.
  Duration read(Worker worker, Deliverer& reader);
  /// Those of the worker's last read().
  const PulledSpikes& pulled(Worker worker) const { return workers_[worker].earlier; }
  /// Called by all workers, for the late pieces that would wait for the next exchange.
  void read_late(Worker worker, Deliverer& reader);
  /// Forgets those.
  void clear(Worker worker);

  std::uint64_t deliveries() const;

 private:
  struct Piece {
    std::span<const RowIndex> indices;  ///< Of one block and type.
    SourceRange sources;                ///< It may begin and end within one of them.
    SynapseType type;
    bool is_late;
    Step max_delay;
    std::optional<Interval> kept_delays;  ///< Set if Network::keeps_rows().
  };
  struct Pieces {
    explicit Pieces(Worker workers) : pieces(workers), claims(workers, true) {}
    /// Null if none is left.
    const Piece* claim(Worker worker, bool only_own);

    std::vector<std::vector<Piece>> pieces;  ///< By worker.
    Claims claims;
  };
  struct alignas(64) PerWorker {
    NumberedSpikes earlier;
    std::vector<RowSpike> rows;
    std::vector<Arrival> arrivals;  // of all spikes that were looked up for those
    std::uint64_t deliveries = 0;
  };

  std::vector<Piece> cut(std::uint32_t block, double work_per_piece) const;
  void read_piece(Worker worker, const Piece& piece, const NumberedSpikes& spikes, Deliverer& reader);

  Network& network_;
  std::vector<PerWorker> workers_;
  Pieces early_;
  Pieces late_;
  PulledTraces traces_;
};

}  // namespace spikemux::sim
