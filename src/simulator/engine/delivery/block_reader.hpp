// Finds the rows of the spikes that blocks pull, and shares that work out.
//
// A block's feeds are cut into *pieces* of about equal work. A worker takes those of its own blocks, and then
// any that are left, so a block whose area bursts is read by many. A piece is *late* if all its delays are
// two intervals or more. The next update cannot need it, so it is read during the next exchange.
//
// While a process waits for its last frames, it reads the early pieces for the *parts* of the spikes that
// have come. Each new part begins a new pass over the pieces, and whoever claims one reads all parts that it
// still lacks. So a process that never waits makes one pass. With time left, it adds up the input of its next
// update. See journal/parts-of-pulled-spikes.md.
#pragma once

#include "simulator/engine/delivery/deliverer.hpp"
#include "simulator/engine/delivery/pulled_traces.hpp"
#include "simulator/engine/layout/claims.hpp"

namespace spikemux::sim {

class BlockReader {
 public:
  BlockReader(Network& network, const DeliveryLimits& limits);

  /// Before each read() or read_late(), while no worker is in one.
  void offer(Worker worker);
  /// Called by all workers, after their contributions. Returns the time spent in the exchange.
  Duration read(Worker worker, Deliverer& reader);
  /// The parts of the worker's last read(). None is empty.
  std::span<const NumberedSpikes> pulled(Worker worker) const { return workers_[worker].earlier; }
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
  /// One worker's.
  struct alignas(64) Pieces {
    std::vector<Piece> early;
    std::vector<Piece> late;
    std::vector<std::atomic<std::uint8_t>> claimed_parts;  ///< By early piece, in this exchange.
  };
  struct alignas(64) PerWorker {
    std::uint64_t exchanges = 0;
    std::vector<NumberedSpikes> earlier;  // the parts of the last exchange
    std::vector<NumberedSpikes> latest;   // those of this one so far
    std::vector<RowSpike> rows;
    std::vector<Arrival> arrivals;  // of all spikes that were looked up for those
    std::uint64_t deliveries = 0;
  };

  std::vector<Piece> cut(std::uint32_t block, double work_per_piece) const;
  void add_part(Worker worker, const PulledSpikes& part);
  /// These two return false if no piece is left to claim.
  bool read_early_piece(Worker worker, bool only_own, Deliverer& reader);
  bool read_late_piece(Worker worker, bool only_own, Deliverer& reader);
  /// For about as long as one piece takes with all spikes. False if there was nothing to read.
  bool read_early_pieces(Worker worker, Deliverer& reader);
  /// Of one tile. False if none is left.
  bool add_next_input(Worker worker, Deliverer& reader);
  void read_piece(Worker worker, const Piece& piece, std::span<const NumberedSpikes> parts,
                  Deliverer& reader);

  Network& network_;
  std::vector<PerWorker> workers_;
  std::vector<Pieces> pieces_;
  std::vector<Claims> passes_;  // over the early pieces, by the last part that each reads
  Claims late_claims_;
  Claims tile_claims_;
  std::uint32_t tiles_to_add_ahead_;  // of each worker
  PulledTraces traces_;
};

}  // namespace spikemux::sim
