// Fetches rows from memory and unpacks them, whole or as far as a deadline.
#pragma once

#include <functional>
#include <vector>

#include "simulator/engine/delivery_batch.hpp"

namespace spikemux::sim {

/// The arrivals to read for all of a row.
inline constexpr Interval whenever = {1, std::numeric_limits<Step>::max()};

/// One worker's.
class RowReader {
 public:
  /// Gets the pieces of some rows, and their synapses.
  using Take = std::function<void(std::span<const RowSpike> pieces, DeliveryBatch& batch)>;

  /// Reads the synapses whose input arrives by `arrivals.last`; no unread one arrives before
  /// `arrivals.first`. Returns what is left of the rows, which is valid until the next call. Only a store
  /// that is sorted by delay may be given other arrivals than `whenever`.
  std::span<const RowSpike> read(const SynapseStore& store, const InputGeometry& geometry,
                                 std::span<const RowSpike> rows, Interval arrivals, const Take& take);

 private:
  void read_long_rows(const SynapseStore& store, std::span<const RowSpike> rows, const Take& take);

  std::vector<std::uint32_t> likely_;  // by row: a count of synapses that its piece hardly exceeds
  std::vector<RowSpike> pieces_;
  std::vector<RowSpike> rests_;
  DeliveryBatch batch_;
};

}  // namespace spikemux::sim
