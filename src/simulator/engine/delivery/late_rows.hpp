// The rows of late synapses (see RowTypes), from their spike's exchange until the next.
#pragma once

#include <span>
#include <vector>

#include "simulator/engine/layout/claims.hpp"
#include "spikemux/row.hpp"

namespace spikemux::sim {

/// Where work is shared, any worker reads them. If each read its own, one that had few would claim many new
/// spikes, and so have the most in the next interval.
class LateRows {
 public:
  struct Due {
    SynapseType type = 0;
    std::span<const RowSpike> rows;
  };

  /// `most_rows` for each worker bounds the memory of a burst.
  LateRows(Worker workers, bool are_shared, std::size_t most_rows)
      : workers_(workers), claims_(workers, are_shared), most_rows_(most_rows) {}

  /// False if there is no room.
  bool keep(Worker worker, SynapseType type, std::span<const RowSpike> rows);
  /// Makes what the worker has kept due. All workers call it, when all that was due has been claimed.
  void offer(Worker worker);
  /// Without rows if none are due.
  Due claim(Worker worker);
  void clear(Worker worker);

  std::size_t bytes() const;

 private:
  struct Cut {
    SynapseType type;
    std::size_t first;
    std::size_t end;
    std::size_t synapses;
  };
  struct alignas(64) List {
    std::vector<RowSpike> rows;
    std::vector<Cut> pieces;
  };
  struct PerWorker {
    List kept;
    List due;
  };

  std::vector<PerWorker> workers_;
  Claims claims_;
  std::size_t most_rows_;
};

}  // namespace spikemux::sim
